# core-123. One member's commit held up a majority that had none

**How it showed.** Simulator seed 2055000331, against P4. Of five acceptors one was away, one had a commit in ballot 0, and three had nothing. A restored store vetoed, and the other service kept its locks until the fifth was back.

**Cause.** Those three and the veto are a quorum for the abort. But every leader also heard the fourth, and took that for [core-14](core-14-a-contradicted-majority-waits.md)'s contradiction.

**Fix.** If the members without that commit are a majority, and none of that majority is known to have lost its disk, the leader goes on as if only they had answered (`Outvoted`, in `paxos/dissent.go`).
It would have done so had they answered first, so the model needs no new rule. A group of three is not affected.

**Tests.** `TestAMajorityWithoutTheCommitOutweighsAMemberThatHasIt` (`internal/protocol`), and a planted bug. The seed passes. Nobody else has tried to break the fix.

**Cost.** If a store is restored and a disk is silently old too, which is beyond the guarantees, such a commit may have been told. Whether it was then aborted used to depend on the order of the answers.
