# core-91. After a replacement, the answer about an earlier abort waits for a service that is down

**Open.**

**How it showed.** In a review of 9e38baea. Both services had discarded their parts and gone down, and then a machine was replaced. With every acceptor up, a lookup got no answer.
[O14](../../docs/internals/promises.md) promises that each such wait ends when all acceptors can talk. No answer is wrong, and no lock waits.

**Cause.** It is the cost of [core-9's fix](core-9-a-replaced-machine-changes-an-abort.md): such an abort is told only on a service's word. It lasts for the retention, and a successor of that group asks for every abort that it inherits.
Those lookups also count against a credential's share of ballots, which is 1,024 a second after a burst of 16,384.

**Why it stays.** If no store has heard of the abort, the replaced machine and an emptied member can still commit, so the answer could be wrong. That is worse than the wait.
If a store has, as here, the wait is needless, but the acceptors do not save that they had a witness. No fix was tried.

**Tests.** `TestALookupOfAnAbortFromBeforeAReplacementIsAnsweredWhileItsServicesAreDown` (`internal/protocol`), which is expected to fail. The one after it shows that P4 holds: the answer comes within five seconds of the services' return.
