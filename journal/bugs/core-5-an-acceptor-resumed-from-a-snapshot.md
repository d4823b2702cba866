# core-5. One acceptor resumed from a snapshot of its memory changed an outcome

**How it showed.** One holder of a commit was put back half a minute, memory and all, and the other was down. Both services discarded their parts.

**Cause.** A majority that had not restarted needed only one participant, since a process was taken to forget nothing. But if no peer in reach has heard from it
since the snapshot, a resumed process is exactly like one that was paused.

**Fix.** That kind of quorum is gone. A higher ballot needs all the acceptors, or a majority and all the participants. Ballot 0 then needs only a majority of disks that seem whole, restarted or not,
since no abort of held parts can begin without every acceptor's promise. A resumed acceptor is one more old disk. It still restarts if a peer notices, so that the group catches up.

A resumed *leader* can also end one phase 1 twice, with different answers. So a ballot is now either for one value, or *open*, and then only all the acceptors
can choose (`paxos/reuse.go`). An acceptance says which value or list it is of.

While an acceptor is away, a transaction with a hung handler is aborted by that service's veto. The contract of a store now demands one, and the conformance suite checks it.

**Tests.** `snapshots_test.go` (`internal/protocol`), `reuse_test.go` (`paxos`), the *resumed* disks of the model, the simulator's seeds from 7,000,000,000, and eight planted bugs.

**Cost.** While an acceptor is away, a transaction whose service goes down before its vote has come keeps its other locks until either is back. P4 allows that, and it cannot be avoided:
those in reach hold the same whether a commit was told or the service vetoed (`TestAnUnrestartedMajorityMustWaitForEveryParticipantToo`).
That gives up part of promise O14, by which one service used to be enough if nobody had restarted. No protocol can keep both. A, B and one service would have to decide by themselves, and so would
a resumed A, C and the other service. Those two sides share no memory, and to have them agree over links that lose messages is the coordinated attack problem.
A phase can wait for the slowest acceptor, so on slow disks the vote deadline comes sooner: from a lag of 250 ms, where it was 375 ms.
After a blackout on disks with syncs of 200 ms, the slowest of 40 runs held a lock for 4.9 s, against 4.1 s. `Phase2b` grew by one byte and `Close2b` by eight.

**What failed.** Giving every ballot one value. The leader must then guess before phase 1, and on slow disks its wrong guesses held locks for up to 7.6 s.
A random number in each ballot does not help, since the snapshot may be taken after it was drawn.
