# core-1. One restored store undid a saved commit at the other services

**How it showed.** A store was restored while one acceptor was away and another had restarted. Clients were told both outcomes, and a healthy service discarded its part. This is also outside-1, which saw 1,603 such transactions in one run.

**Cause.** The restored store vetoed a part that it had forgotten, and without all the acceptors a veto outranked the commit that they had accepted (`safeValue`).

**Fix.** A participant that contradicts the acceptors counts as silent (`paxos/dissent.go`). The others may still make a quorum: one that has applied its part does, and so does one that holds it beside an unrestarted majority. A participant is sent a proposal only once a majority has accepted it, so that its register cannot contradict whole disks.

**Tests.** `TestAServiceThatLostItsPartCannotUndoASavedCommit` and `TestARestoredStoreDoesNotHoldUpACommitThatOthersProve` (`internal/protocol`), `TestRestoringOneServiceDoesNotChangeASavedOutcome` (`keelwrighttest`), `TestRandomSchedules`, and the restores of the model and the simulator.

**Cost.** Where the others make no quorum, the transaction keeps its locks until all the acceptors can talk. That is a miss against P4, and the open bug [core-14](core-14-a-contradicted-majority-waits.md). A recovery that needs the participants takes one more round trip and sync.

**What cannot be fixed.** A store and the disks in reach that go back in time together; see `TestACommitThatBothDisksAndAStoreLostLooksLikeNoCommit`.
