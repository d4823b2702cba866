# core-2. A lying service changed a told outcome

**Partly open.** It is fixed while the acceptors' disks are whole, and even groups do not have it.

**How it showed.** With one acceptor cut off, a credential that both vetoed and voted prepared, or that invented a ballot, had both outcomes told.

**Cause.** That of [core-1](core-1-a-restored-store-undid-a-saved-commit.md). A bare majority also guessed between two values in ballot 0.

**Fix.** That of core-1. With both values in ballot 0, it takes a majority for one of them, or all the acceptors.

**Tests.** `TestAServiceThatVotesBothWaysCannotChangeAToldOutcome`, `TestAServiceThatInventsABallotCannotChangeAToldOutcome` and `TestRandomSchedules` (`internal/protocol`), and the model's lies.

**Cost.** A liar can keep its own transaction's locks until all the acceptors can talk, even once it is revoked.

**What is open.** Beside a bad disk, a liar can still change a told outcome, and no rule can prevent that. In one history A and B save a commit, A dies, B is silently old, and Q lies that it has vetoed. In the other every disk is whole, A is dead, and Q has really vetoed, so P4 demands an abort.
`TestALieBesideAnOldDiskCannotChangeAToldOutcome` is expected to fail. A split among the honest services could be prevented, if each had to promise before such an abort. That would keep more locks while a service is down, and has not been tried.
