# sql-111. `DESCRIBE` was refused in a read-only transaction

**How it showed.** In a MariaDB `ReadOnly` transaction, `DESCRIBE`, `DESC` and `VALUES` failed.

**Cause.** The list of statements that only read lacked them.

**Fix.** It has them (`checkScope`, in `store/internal/sqlwork/scope.go`).

**Test.** `TestJoinedStatements/a_read-only_transaction_can_describe_a_table`.

**Cost.** None.
