# disk-6. Trimming the ledger after each entry took quadratic memory

**How it showed.** Draining 6,000 entries of 6 bytes, with a `TrimLedger` after each, allocated 2.7 GiB.

**Cause.** Each trim deleted from index 0, and Pebble cuts n overlapping ranges into n²/2 pieces.

**Fix.** A trim deletes only from where the last one ended (`store/embedded/ledger.go`).

**Test.** `TestDrainingTheLedgerTakesLittleMemory` (`store/embedded`).

**Cost.** None.
