# sql-106. PostgreSQL's `now()` is the same in all of a service's joined transactions

**How it showed.** Two joined calls each inserted a row with `DEFAULT now()`. In a database of their own the times differ. In one Keelwright transaction they were equal, so `ORDER BY` could not tell which was later.

**Why it stays.** `now()` is the start of the server's transaction, which no setting or statement changes, and [the guide](../../docs/guides/joining.md) says that a service's work is one such transaction. The changes do commit at one instant. To refuse `now()` would refuse most schemas.
The guide's table of differences did not say so, and now does.
