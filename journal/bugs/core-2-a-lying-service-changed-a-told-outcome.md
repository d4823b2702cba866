# core-2. A lying service changed a told outcome

**How it showed.** With one acceptor cut off, a credential that both vetoed and voted prepared, or that invented a ballot, had both outcomes told.

**Cause.** That of [core-1](core-1-a-restored-store-undid-a-saved-commit.md). A bare majority also guessed between two values in ballot 0.

**Fix.** That of core-1. With both values in ballot 0, it takes a majority for one of them, or all the acceptors.

**Tests.** `TestAServiceThatVotesBothWaysCannotChangeAToldOutcome`, `TestAServiceThatInventsABallotCannotChangeAToldOutcome` and `TestRandomSchedules` (`internal/protocol`), and the model's lies.

**Cost.** A liar can keep its own transaction's locks until all the acceptors can talk, even once it is revoked. Beside a bad disk it can still split that transaction, which no rule can prevent.
