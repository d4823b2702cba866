# core-15. A restored store still discarded a commit, under another service's credential

**How it showed.** A copy that held a committed part was restored after the retention, and opened by a process whose credential named another service. Two services that share a store do that, and so does one that was renamed. The part was discarded.

**Cause.** A store lists all that it holds. The acceptor's word that no dropped list named the asker ([core-3](core-3-a-store-discarded-a-commit-that-had-expired.md)) was taken for every part.

**Fix.** That word counts only for a transaction in which one of the credential's services has a part (`onDecision`, in `participant/participant.go`).

**Test.** `TestARestoredStoreDoesNotDiscardThePartOfAnotherCredential` (`internal/protocol`).

**Cost.** Another service's aborted part, if it has expired, waits for that service or for an operator.
