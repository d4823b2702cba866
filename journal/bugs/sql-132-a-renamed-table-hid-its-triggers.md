# sql-132. In PostgreSQL, renaming a table hid its triggers from the store

**How it showed.** After `ALTER TABLE … RENAME`, a trigger that catches every error swallowed the lock time-out, and its write was lost. That lasted until some other code changed.

**Cause.** The store knows a table's code by the table's name, and the catalog's version left the names out.

**Fix.** The version includes each table's row type, which has its name and schema (`linksVersion`, in `store/postgres/indirect.go`).

**Test.** `TestNoLockTimeoutIsSwallowedByCodeThatNoStatementShows/a_table_that_was_renamed_in_work` (`store/postgres`).

**Cost.** Each work reads the application's rows of `pg_type`, and a new table makes the store read the code again.

**Attacked** by somebody else. That found [sql-164](sql-164-a-renamed-schema-hid-its-triggers.md).
