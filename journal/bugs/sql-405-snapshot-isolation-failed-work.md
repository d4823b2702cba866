# sql-405. With innodb_snapshot_isolation, joined work failed with error 1020

**How it showed.** With that setting on, as it is by default in MariaDB 11.8, joined work failed and was not tried again.

**Cause.** The server refuses to lock a row that has changed since the transaction's first read.

**Fix.** The store's sessions turn it off, since their locks already give more. If an application turns it on again, the error is a conflict. See [mariadb-checked-at-open.md](../mariadb-checked-at-open.md).

**Test.** `TestSnapshotIsolationDoesNotFailWork` (`store/mysql`).
