# sql-17. A restarted reservation store could not read a large log

**How it showed.** With 4,000 held parts of 60 KB, `Held` timed out for ever.

**Cause.** A page of the log was bounded by its rows alone, and had a second.

**Fix.** It also ends with the batch that takes it past 4 MiB (`keelwright_read`, in `batch.sql`).

**Tests.** `TestARestartedReplicaFindsItsPartsHoweverLargeTheyAre` (`store/postgres/reserve`).

**Cost.** One more lookup for each page.
