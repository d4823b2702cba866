# sql-100. A MariaDB procedure swallowed its refused `ROLLBACK`, and half of it committed

**How it showed.** A common kind of procedure notes any failure in a `CONTINUE HANDLER FOR SQLEXCEPTION`, and ends with `ROLLBACK` if there was one. Called in a Keelwright transaction, its debit committed without its credit, and nobody got an error.

**Cause.** The store relied on the server to refuse `START TRANSACTION`, `ROLLBACK` and `TRUNCATE` inside an XA transaction, and on seeing that error. The procedure's handler swallowed it. So could a handler in Go.

**Fix.** The server counts such a statement even when it refuses it. The vote is no if the session's count has risen (`endingsTried`, in `store/mysql/guard.go`). [sql-113](sql-113-other-refusals-were-swallowed.md) has MySQL.

**Test.** `TestARoutineCannotKeepHalfOfAChangeBySwallowingItsRefusedRollback` (`store/mysql`).

**Cost.** One more read of the session's status, in the vote's round trip. On a busy machine a part took 5.0 ms, against 3.8 and 4.8 ms before, and with 16 at once 1.5 ms, against 1.0 and 1.1 ms. That is one run of the new code, so take it as rough.
