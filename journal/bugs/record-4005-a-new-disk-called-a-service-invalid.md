# record-4005. After one disk was emptied, `Run` called a service that was only down invalid

**Fixed** for steps. Found by a check of clients' records under load.

**How it showed.** The service had been issued after `init`. After one `rejoin`, 16 of 20 calls got `ErrInvalid`.

**Cause.** A new disk knows only the services of its profile and those that connect, and the caller went by the last acceptor's answer.

**Fix.** A step is invalid only if no acceptor has said that its service is unreachable (`internal/steps/caller.go`).

**Rejected.** To have the acceptor go by the stores' names, which it is given. Those outlast a revocation, so a revoked service would never be invalid. A `Commit` that this acceptor coordinated could therefore still get the wrong error ([record-5002](record-5002-a-commit-took-a-new-disks-word.md)).

**Test.** `TestAServiceIsNotInvalidIfAnyAcceptorKnowsOfIt` (`internal/steps`).
