# core-17. A handler that outlasts the retention can leave a part for an operator

**Open.** It is a miss against P4. The part is never committed.

**How it shows.** A handler hangs for longer than the retention, in a store that cannot evict it, and then its part is held. If the process that knew of the abort has died by then, the part keeps its locks until `keelwright force --abort`. The service logs an error that names it.

**Cause.** Two fixes meet. Since [time-2](time-2-one-hung-handler-shut-its-service-out.md), a hung handler does not keep its epoch from being settled. Since [core-3](core-3-a-store-discarded-a-commit-that-had-expired.md), a part that is held in a settled epoch is taken to come from a restored store. Each of those bugs was worse than this one.

**Test.** `TestAHandlerThatReturnsAfterTheRetentionNeedsNoOperator` (`internal/protocol`) is expected to fail.

**Not tried.** `Prepare` could be required to check the floor at the moment when the part comes to be held, atomically with respect to `Forget`. That changes the contract of every store, and of services that keep their own records behind the agent.
