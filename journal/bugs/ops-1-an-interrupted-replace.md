# ops-1. An interrupted `replace` later stopped a healthy acceptor

**How it showed.** A `replace` was stopped after "prepared", because the machine had woken up. Run again after another disk was lost, it made no check, and a told commit became unknown for good. Revoking any service also shut that acceptor out.

**Cause.** The replacement and its revocation were written to the folder before the cluster was told. A second run found them there, and skipped the checks.

**Fix.** A majority of the group saves the replacement first, and only then is the folder written. A run that dies between the two is planned again, with every check.

**Tests.** `TestAReplacementThatIsRunAgainLooksAgain` and `TestRevokingAServiceAfterAnInterruptedReplacementShutsOutNoAcceptor` (`cmd/keelwright`).

**Cost.** A `replace` cannot be called off once it has passed its checks, and it waits once more for the silent machine.
