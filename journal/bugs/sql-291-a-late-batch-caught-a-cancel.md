# sql-291. In the reservation store, a routine could catch the cancel of a batch that came late

**How it showed.** In an attack on [sql-271](sql-271-a-cancel-at-close-was-caught.md)'s fix. A batch took 2.5 s to reach the server, as it may behind a pooler. The store gave it up at 3 s, a trigger caught the cancel, and the part committed without the trigger's write. That breaks O9.

**Cause.** The store counted the batch's time from when it was sent, and the server from when it arrived.

**Fix.** A connection whose batches can commit never sends a cancel (`store/postgres/reserve/session.go`). A rehearsal's still does.

**Test.** `TestNoWriteIsLostToCodeThatCatchesACancelInABatchThatCameLate` (`store/postgres/reserve`).

**Cost.** A batch that was given up goes on waiting for a missing standby, as it does after a crash. It keeps the store's lock meanwhile.

**Attacked** by somebody else. With a missing standby, the time limit still ended each wait and no sessions piled up. A routine that catches the limit and waits again stopped the store until its row was free, which was [sql-300](sql-300-a-caught-time-limit-stops-the-store.md). The store went on at once after both.
