# sql-78. A quoted value could be run as code

**How it showed.** A joined call accepted `EXECUTE format('DO %L', data)`, which can make a setting that no text names ([sql-10](sql-10-a-session-setting-slips-in.md)).

**Cause.** The store took any quoted value for harmless, but `DO` runs one.

**Fix.** A `DO` whose code is filled in is unreadable (`runsValue`, in `store/postgres/built.go`).

**Test.** The two cases with `DO` in `TestAJoinedCallRunsBuiltSQLOnlyIfTheStoreCanReadIt` (`store/postgres`).

**Cost.** Such code needs the mark `keelwright:trusted`.
