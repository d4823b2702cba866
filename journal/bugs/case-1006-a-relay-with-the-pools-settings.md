# case-1006. With `sql_safe_updates`, or with `autocommit` off, the relay published nothing

**Fixed.**

**Found by** the outside search of the guides' cases.

**Cause.** The relay uses the application's connections, and relied on their settings being the usual ones.

**Fix.** It reads five settings as it borrows a connection. If they are not what it needs, it sets them, and puts them back afterwards. After an error it closes the connection. In PostgreSQL each read sets `bytea_output`. A connection of its own was rejected, since the pool may allow only one.

**Test.** `TestTheRelayWorksWhateverItsPoolsSettings` (`verify/e2e/outbox`). The search's scripts were run again as copies that accept the risk of MariaDB's crashes, which the store now asks for.

**Cost.** One more query in each round in MariaDB and MySQL, or four with unusual settings. One more statement for each read in PostgreSQL.
