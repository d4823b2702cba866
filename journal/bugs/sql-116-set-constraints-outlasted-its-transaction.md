# sql-116. `SET CONSTRAINTS` outlasted its transaction

**How it showed.** After a joined transaction had run `SET CONSTRAINTS … DEFERRED` and committed, a later one inserted a duplicate with no error, and the vote was then no. After `IMMEDIATE`, a later one was refused what its constraint allows.

**Cause.** The application's transaction is a savepoint, and the server keeps the mode when that is released.

**Fix.** Once a statement or a routine names it, each commit puts every constraint back in its first mode (`resetConstraints`, in `store/postgres/admit.go`). That also checks those which it had put off.

**Test.** `TestSetConstraintsEndsWithItsTransaction` (`store/postgres`).

**Cost.** Those commits read `pg_constraint`, in the same round trip.
