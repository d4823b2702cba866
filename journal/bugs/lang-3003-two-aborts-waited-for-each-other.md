# lang-3003. Two aborts waited for each other's claims for ever

**Fixed.** The fix of [sql-1011](sql-1011-a-commit-vanished-with-a-claim.md) caused it, and it was never released.

**Found by** the third outside search of the libraries and stores.

**How it showed.** A trigger moved the next booking up when one was deleted. Each of two aborts had to update the other's claimed row, so both stayed held, and the table took no new claim.

**Cause.** An outcome could change another part's claimed row only if that part had committed.

**Fix.** A batch notes whose claim each abort waits for. The guard lets an abort change a row whose own abort is waiting for it, directly or through others.
To let it change any aborted row would be simpler, but a `Cancel`'s upsert would then vanish with that row where a short wait would have kept it. In a circle no wait helps. Two outcomes that delete each other's rows still wait, as [sql-52](sql-52-the-application-blocks-an-outcome.md) says.

**Test.** `TestAbortsDoNotWaitForEachOthersClaims` (`store/postgres/reserve`).

**Cost.** One more row in `keelwright_locks` for each such wait.
