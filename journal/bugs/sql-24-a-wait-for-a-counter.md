# sql-24. A wait for a MariaDB table's counter was not tried again

**How it showed.** Under load, 4 of 726 transactions aborted for good, two at least with "Failed to read auto-increment value from storage engine".

**Cause.** An `INSERT … SELECT` locks the table's `AUTO_INCREMENT` counter while it runs. The store waits for no lock at first, and the server reports that time-out with another number.

**Fix.** That number counts as a lock time-out (`store/mysql/xid.go`).

**Tests.** `TestAWaitForATablesCounterIsAConflict` (`store/mysql`).

**Cost.** A counter that has run out can give the same error, and is then tried a few times in vain.
