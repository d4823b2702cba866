# sql-26. MariaDB voted in a database that its standby was never sent

**How it showed.** With semi-synchronous replication on, and `binlog_do_db` naming another database, the store voted prepared with no standby at all.

**Cause.** The server waits for a standby only when it has logged something, and shows replication as on. The checks of [sql-6](sql-6-mariadb-votes-on-an-unfit-server.md) read settings, and the filters are not among those that any user may read.

**Fix.** The write by which the store waits for the standby must change the session's `last_gtid` (`loggedFlush`, in `store/mysql/standby.go`).

**Tests.** `TestNoVoteIsGivenInADatabaseThatIsLeftOutOfTheLog` (`store/mysql`).

**Cost.** No round trip. The primary cannot see a filter on the standby, such as `replicate_do_db`.
