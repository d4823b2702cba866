# lang-8. A `/prepare` that hung froze the transaction's other services

**How it showed.** With one acceptor away and another restarted, a healthy service still held its part 15 s after a majority was back.

**Cause.** The guide had `/prepare` lock the part's record before its handler ran, and both examples ran one call at a time. That kept out `/recover`, whose veto the decision needed.

**Fix.** The contract now has the handler run before the record is locked. Both examples do so, and `keelwright conform` fails a service that does not. The agent cannot veto in the service's place: it keeps nothing on disk, so it cannot know whether an earlier call voted.

**Tests.** The case "a prepare that hangs does not keep out a veto", which `TestConformance` (`examples/harborline`) runs against both examples, and `TestEachFlawIsCaught` against the old order. `TestAPrepareThatHangsDoesNotFreezeAnotherService` (`internal/agent`) shows that the new order keeps P4.

**Cost.** A service that was written to the old contract is still safe, but fails the suite, and still has this bug until it is changed. A handler that blocks Node's only thread stops the whole service, as a pause would.
