# mix-101. A replica that outlived a restore called the earlier restore's list complete

**Fixed.**

**How it showed.** A service had been restored and repaired once. One replica was frozen, or cut off from the database, while a second loss was accepted at another, and then went on. Asked there, `keelwright lost` said "The list is complete" and exited with 0, and `status` gave no warning, although a booking was lost.

**Cause.** A process read the time of its store's latest restore only once, and stopped following the repairs once the books were whole.

**Fix.** It does both again whenever its store passes a check, which follows every failover.

**Test.** `TestAReplicaThatOutlivesARestoreKnowsOfIt`.

**Cost.** About 70 reads of a floor after a failover, at a store that has been restored before.
