# sql-333. In MariaDB, joined connections shared their user variables and settings

Found by a tester of the Go client, on real processes.

**How it showed.** Three calls at once each ran `CALL quote(?, @price)` and read `@price`, and all committed the last price. A variable that a plain request had left in the pool replaced one that a call had just set. One connection's `time_zone` and `foreign_key_checks` applied to another's inserts.

**Cause.** The connections share the work's session, and only `LAST_INSERT_ID()` was exchanged between them ([sql-41](sql-41-another-connections-result.md)).

**Fix.** Once any code may have set something, `handOver` (`store/mysql/sharing.go`) exchanges the user variables whenever another connection takes the session. It refuses that connection if a setting has been changed. `checkOwners` refuses the name of another's temporary table or `PREPARE`.
A connection that has gone back to the pool passes its session to the next that is taken out, so consecutive calls keep theirs however busy the pool is. The copying of a pooled connection's variables no longer waits for its own call's transaction.

**Tests.** `TestConnectionsInOneTransactionDoNotShareTheirSessions` and `TestConsecutiveStatementsKeepTheirSessionInABusyPool` (`store/mysql`).

**Cost.** In such work, each change of connection takes two more round trips, and one or two for each variable. Calls that change settings cannot overlap.

**Attacked** by a tester, who found [sql-340](sql-340-a-later-connection-took-the-variables.md). They also saw a division by way of a `DECIMAL` variable give another number of digits after an exchange. A whole `DECIMAL` was copied as digits alone, and came back as a signed integer. So did an unsigned one. `readVariables` now keeps both types, and the first test has a case for each.
