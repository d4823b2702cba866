# record-2006. A stopping `Serve` takes ten seconds if its database is silent and a step is open

**Fixed.** Found by the second outside check of the clients' record. `TestAServiceStopsInTimeThoughItsStoreIsSilent` (`keelwrighttest`) shows it.

**How it showed.** It returned after 10.0 s with PostgreSQL and with MariaDB, where five are promised.

**Cause.** The host waited for every `Discard` outside the drain's deadline, and a SQL session bounds its rollback by ten seconds.

**Fix.** The host waits for them no longer than the drain's five seconds. The server rolls such work back by itself. The store's own `Close` may still wait for that connection.
