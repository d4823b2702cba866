# disk-12. After a restart, the embedded store had only one copy of its last batch

**How it showed.** One wrong bit in the newest segment, after an `Open`, made the next `Open` fail with `ErrDamaged`. [disk-10](disk-10-a-damaged-last-batch-was-dropped.md) says that one damaged block loses nothing.

**Cause.** `wal.Open` moves the last batch to a new segment, and ignored `Options.Twice` in doing so.

**Fix.** It writes both copies.

**Test.** `TestALogThatWritesTwiceSurvivesEveryFlippedByteOfABatch` (`internal/storage/wal`).

**Cost.** None.
