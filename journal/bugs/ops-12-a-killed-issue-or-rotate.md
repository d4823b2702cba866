# ops-12. A killed `issue` or `rotate` left the ledger wrong for good

**How it showed.** After `issue`, a working profile was not in the ledger, so `revoke` did not know its name, and the command could not be run again. After `rotate`, a key that nobody held stayed listed as good, and `rotate-ca --finish` refused.

**Cause.** The profile and the ledger are two files, and nothing recorded that only one had been written.

**Fix.** The profile is written as a draft, then the ledger, and then the draft is renamed (`deliver`, in `internal/ops/provision`). A command that finds a draft takes its key out of the ledger.

**Tests.** `TestNoProfileIsHandedOutThatTheLedgerLacks` and `TestARotationThatIsRunAgainLeavesOneGoodKey` (`internal/ops/provision`). They make the files that a kill would leave, and kill no process.

**Cost.** A file that ends in `.unissued` stays until the command is run again. If that run too stops before the ledger, the first key stays listed until it is revoked.
