# sql-9001. A relay behind a pooler could not reach the synchronous standby

**Fixed.**

**How it showed.** PgBouncer had another name for the database than the server had. With a synchronous standby, the relay published nothing, and logged that the standby had no such database.

**Cause.** A standby was dialled with the database's name from the connection string. Only `store/postgres` replaced that, and the relay and the reservation store did not.

**Fix.** Whoever reads the list of standbys also asks the primary for the name. If a listed address refuses that, it may be a pooler too, and is tried with the name from the connection string.

**Test.** `TestARelayBehindAPoolerReachesTheStandby`.

**Cost.** One more statement in the list's round trip, once a second.
