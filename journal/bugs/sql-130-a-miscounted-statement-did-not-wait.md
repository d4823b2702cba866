# sql-130. In MariaDB, an `IF()` or a comment let a routine swallow the lock time-out

**How it showed.** In `IF TRUE THEN DO IF(1, 2, 3); END IF; CALL p()`, and in `SET STATEMENT … /* for now */ FOR CALL p()`, a procedure that ignores errors skipped its write to a locked row, and the rest committed.

**Cause.** The fix of [sql-112](sql-112-more-ways-to-swallow-a-time-out.md) took the function for a compound statement that never ended, and put its settings inside the comment.

**Fix.** Both are read correctly. The store also checks its own result, and refuses the text if the count does not come out or the settings are hidden (`withSettings`, in `store/mysql/swallow.go`).

**Test.** `TestNoLockTimeoutIsSwallowed` (`store/mysql`).

**Cost.** A compound statement with `THEN IF(…)` in an expression may be refused if it reaches such code. As a procedure it works.

**Attacked** by somebody else. None of 29 more texts lost the wait. Seven were refused with an error, each a compound statement with a column named `begin`, an `IF()` or a `CASE` inside a `CASE`, or a handler whose body is an `IF`. As procedures they need no reading of that kind.
Beside it were [sql-160](sql-160-a-repeated-statement-built-on-its-first-attempt.md) to [sql-163](sql-163-a-delete-that-ran-out-of-time.md).
