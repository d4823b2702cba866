# record-2006. A stopping `Serve` takes ten seconds if its database is silent and a step is open

**Open.** Found by the second outside check of the clients' record. `TestAServiceStopsInTimeThoughItsStoreIsSilent` (`keelwrighttest`) shows it.

**How it showed.** It returned after 10.0 s with PostgreSQL and with MariaDB, where five are promised.

**Cause.** The host waits for every `Discard` outside the drain's deadline, and a SQL session bounds its rollback by ten seconds.

**Not yet tried.** Have the drain's deadline cover the discards, and bound the rollback by the store's watch.
