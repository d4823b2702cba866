# sql-260. In MariaDB, ordinary procedures that catch errors were refused

**How it showed.** After the last fix of [sql-19](sql-19-tables-without-transactions.md), a `CALL` that was not its transaction's first statement was refused if the procedure caught errors and had a variable named `error_count`, `SHOW ERRORS` in its handler, or `ROW_COUNT()` after `IF … ELSE … END IF` or a `SELECT`. So was one with `ROW_COUNT()` after `EXECUTE`.

**Cause.** The store's guess that code asks for the last statement's result was loose. That had cost only a connection, and now led to a refusal.

**Fix.** It follows blocks and branches, tells the server's variables from other names, and treats the count and the warnings apart (`mayBeAskedFor`, in `store/mysql/results.go`). Where it cannot match the blocks, it forgets all at each end of one, as before.

**Attacked** by somebody else, who compared about 300 procedures, most of them generated, with a plain server. The new rules for branches and handlers gave no wrong answer, but older ones did ([sql-280](sql-280-a-write-that-had-not-run-hid-a-question.md)).

**Test.** `TestCodeThatSwallowsErrorsMayAskForItsOwnResults` (`store/mysql`), half of whose cases must still be refused.

**Cost.** None. Such code is still refused if it asks straight after a `CALL`, a loop, or an `IF` with a branch that does not write.
