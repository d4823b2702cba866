# sql-6. MariaDB voted on a server that could lose the vote

**How it showed.** After a restart with `innodb_flush_log_at_trx_commit = 0`, a crash lost 20 of 20 votes. With `rpl_semi_sync_master_wait_no_slave = OFF`, a failover lost one.

**Cause.** The settings were read only by `Open`, which left out the second.

**Fix.** They are read on the same connection as each statement that relies on them: before the handler, after `XA PREPARE` and `XA COMMIT`, and in each inspection (`server`, in `store/mysql/standby.go`).

**Tests.** `TestNoVoteRestsOnAServerThatHasStoppedFlushing` and `TestNoVoteIsGivenThatTheStandbyLacks` (`store/mysql`).

**Cost.** No round trip. While a setting is wrong the service votes no, and reports no outcome as applied.
