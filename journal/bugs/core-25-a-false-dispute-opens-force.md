# core-25. A false dispute let `force` overrule a saved abort

**How it showed.** A client was told *aborted*, and one service applied its part all the same. Two acceptors restarted, with whole disks. The other service then kept its locks, and `force --commit` had it apply its part.

**Cause.** The first fix of [core-8](core-8-more-than-f-old-disks.md) let one service's word dispute any abort in a list, once a majority had restarted. A list did not say whether an abort was saved or only presumed.

**Fix.** Only a presumed abort can be disputed, and only until somebody is told of it. A list that is made after a majority has restarted says so, and names the aborts that had a record.
An acceptor saves that it tells a presumed abort before it does, and `force` takes every member's word ([core-42](core-42-a-veto-during-force.md)). To name the saved aborts would not have been enough.

**Tests.** `TestAServiceThatDisputesASavedAbortCannotHaveItForced` and `TestAServiceCannotDisputeAPresumedAbortThatWasTold` (`internal/protocol`), the model in `verify/model/disputes`, `TestSeedsWithLostWrites` (`verify/sim`), and two planted bugs.

**Cost.** New formats for lists and the log. A presumed abort is told one sync later. A group remembers 16,384 of those one by one. Beyond that it saves only the epoch, and may refuse `force` for its disputes ([core-45](core-45-a-flood-of-lookups-bars-force.md)).
If the disks did lose a commit and its abort was told while the witness was away, that abort now stands.
