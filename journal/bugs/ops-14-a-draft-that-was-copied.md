# ops-14. `rotate` dropped from the ledger a key that had been in use

**How it showed.** After a killed `issue` or `rotate`, somebody copied the draft into its place. The next `rotate` took that key out of the ledger, and did not list it as replaced.

**Cause.** [ops-12](ops-12-a-killed-issue-or-rotate.md) took every draft for a key that had reached nobody.

**Fix.** A key that is being replaced stays in the ledger (`deliver`, in `internal/ops/provision`).

**Test.** `TestAKeyThatWasCopiedFromADraftStaysInTheLedger` (`internal/ops/provision`).

**Cost.** None.
