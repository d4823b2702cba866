# sql-77. Built SQL that the guide allows was refused

**How it showed.** In a joined call, PostgreSQL's `EXECUTE` was refused if its literal went on over two lines. So was a local variable that was `CONSTANT`, had a `DEFAULT` or a length, was tested by `IF`, or was given to `format` or `concat`.

**Cause.** The check for [sql-10](sql-10-a-session-setting-slips-in.md) knew too little of PL/pgSQL.

**Fix.** The scanner joins such literals, as the server does. A use of a variable counts against it only where it may be given a value (`mayBeTarget`, in `store/postgres/built.go`).

**Test.** `TestAJoinedCallRunsBuiltSQLOnlyIfTheStoreCanReadIt` (`store/postgres`).

**Cost.** None.
