# sql-106. PostgreSQL's `now()` is the same in all of a service's joined transactions

**How it showed.** Two joined calls each inserted a row with `DEFAULT now()`. In a database of their own the times differ. In one Keelwright transaction they were equal, so `ORDER BY` could not tell which was later.

**Why it stays.** `now()` is the start of the server's transaction, which no setting or statement changes, and [the guide](../../docs/guides/joining.md) says that a service's work is one such transaction. The changes do commit at one instant. To refuse `now()` would refuse most schemas.
The guide's table of differences did not say so, and now does.

**Second opinion.** Agreed. No promise is broken: the guide said before this entry that a joined transaction is a savepoint, and nothing is lost or applied in part. Separate transactions are not ordered by `now()` either once they overlap.
A fix would have to shadow `now()` with a function earlier in the search path, which reaches neither `CURRENT_TIMESTAMP` nor a default that is already stored, so two clocks would disagree within one row.
