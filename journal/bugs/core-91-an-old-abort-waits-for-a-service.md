# core-91. After a replacement, the answer about an earlier abort waits for a service that is down

**Fixed in part.** The wait for an abort that no store has heard of is the price of an odd group. The needless waits in the last two paragraphs are open, and `TestALookupOfAnAbortIsAnsweredThoughItsEpochWasSpilledBeforeAReplacement` and `TestASuccessorTellsAnAbortFromAfterAReplacementWhileItsServicesAreDown` are expected to fail.

**How it showed.** In a review of 9e38baea. Both services had discarded their parts and gone down, and then a machine was replaced. With every acceptor up, a lookup got no answer.
[O14](../../verify/audit/promises.md) promises that each such wait ends when all acceptors can talk. No answer is wrong, and no lock waits.

**Cause.** It is the cost of [core-9's fix](core-9-a-replaced-machine-changes-an-abort.md): such an abort is told only on a service's word. It lasts for the retention, and a successor of that group asks for every abort that it inherits.
Those lookups also count against a credential's share of ballots, which is 1,024 a second after a burst of 16,384.

**Fix.** When a member hears of a replacement, it notes the epochs that it has closed and the aborts that it has learned (`settled`, in `acceptor/witnesses.go`). It would have told those a moment earlier, so they need no witness.

**Tests.** `TestALookupOfAnAbortFromBeforeAReplacementIsAnsweredWhileItsServicesAreDown` (`internal/protocol`), and a planted bug.
Somebody else has tried to break the fix, by reading and with the simulator, and could not.

**Cost.** An id in memory for each such abort in an open epoch, for the retention.

**What is open.** If no store has heard of the abort, the replaced machine and an emptied member can still commit, so any answer could be wrong, and no fix exists (`verify/model/replaced_test.go`).
`TestALookupOfAnAbortThatNoStoreHasHeardOfWaitsOnlyForItsFirstService` shows that P4 holds: the answer comes within five seconds of that service's return.

The wait is also still needless for an abort whose epoch had been spilled, as it is some 15 s after a machine dies, at a successor, and if each member that knew of the abort has restarted since its series opened.
To end those, every list would have to say which of its aborts were older than the replacement. That is a new format for lists, in which a mistake gives a wrong answer. There was no time to build and check it, and the case above would remain.

A successor asks even for aborts from *after* the replacement, since it does not know the founding from which its predecessor's stamps count. The audit's `three-to-six` fails in both ways.
The offer of a series could say which it is. That was not built: it would have to be logged to outlast a restart, and the scenario would still fail for the earlier aborts.
