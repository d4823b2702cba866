# sql-1. MariaDB committed half of a part after `SKIP LOCKED`

**How it showed.** `Run` returned nil with one of two rows applied. A repeated part applied its last write twice.

**Cause.** The store waits for no lock. A `SKIP LOCKED` that skips a row then fails with error 1180, and InnoDB rolls back its transaction, fence row included. The XA transaction stays open, so what came afterwards was prepared.

**Fix.** Just before `XA END`, the server checks that the transaction still has the first row that it wrote (`hold`, in `store/mysql/prepare.go`). That does not depend on who saw the error. Work now writes its row of `keelwright_work` as it begins. A joined `SKIP LOCKED` also gets `Patiently` across line breaks and comments.

**Tests.** `TestAJoinedCallCommitsAllItsWritesOrNoneAfterSkipLocked` and `TestAPartIsAppliedWholeAndOnceAfterSkipLocked` (`store/mysql`).

**Cost.** A read for each part, and one more write for work. No round trip.
