# check-22. In PostgreSQL, maintenance of two of the store's tables can keep a dead replica's parts held

**Open.** A part that needs a `Recover` still waits for a migration that has locked the register. The rest is fixed. It broke T12 and P4. Nothing was lost.

**How it showed.** In the audit's `joined-schema` (seed 3646808143), every table was given `VACUUM FULL` at once, and a replica was killed. Its parts stayed held for 33 s, until the audit cancelled the maintenance. The other replica had learned their outcomes after two seconds.

**Cause.** It is a sibling of [sql-16](sql-16-maintenance-and-a-held-part.md). Maintenance of `keelwright_fence` waits for a held part. An inspection reads `keelwright_register`, keeps that lock, and waits behind it for the fence. So maintenance of the register waits too.
Each `Recover` then calls `findHeld`, which needs the register, and waits with one of the connections for outcomes. Once they are all taken, `Commit` gets none with which to end the part.

**Fix.** An inspection first reads the fence and the floor for no part, which takes their locks and their indexes'. So it never waits for them with the register locked.
A migration can still lock the register and then wait for a part, in one transaction. So `findHeld` gets only half of the connections for outcomes, and `Commit` and `Abort` go on.
A part that needs a `Recover` to be decided waits for such a migration, since its promise has to be written in the register.

The reservation store has no such bug: a part that it holds is a row, and keeps no table locked.

**Tests.** `TestAPartIsFinishedWhileOthersWaitForMaintenanceToo`, `TestAPartIsRecoveredWhileTheRegisterIsMaintainedToo` and `TestAPartIsFinishedWhileOneMigrationLocksSeveralTables` (`store/postgres`). `TestAPartIsRecoveredWhateverTablesAMigrationLocks` has a case that is expected to fail.

**Cost.** One more statement in each inspection's round trip. A store with fewer than four connections for handlers may open four for outcomes.
