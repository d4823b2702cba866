# sql-55. An abort deleted a row that another part had committed

**How it showed.** A `Custom` or a trigger wrote a row with a foreign key to one that another part had only claimed, and its part committed. The claim's abort then failed for ever, or with `ON DELETE CASCADE` deleted the committed row.

**Cause.** [sql-49](sql-49-a-reference-that-the-arguments-hid.md) looked only at the rows of declared tables.

**Fix.** Where a foreign key leads to a table of claims, a part with a `Custom` or a trigger has both its outcomes tried. After each step, the rows that it wrote to any table with such a key are compared with the others' claims (`unseen rows`, in `effects.sql`).
Row security hid such a row from that comparison at first. Now, if a policy could hide one, any claim of another's is a conflict.

**Test.** `TestNoRowThatAStatementOrATriggerWritesRestsOnAnotherPartsClaim` and `TestNoRowThatAPolicyHidesRestsOnAnotherPartsClaim` (`store/postgres/reserve`).

**Cost.** A query of the catalog for each `Unique` in a batch. Where there is such a key, those parts run their `Confirm` and `Cancel` in trial, and go one by one if they refer to their own claims. The role needs `SELECT` on a table that has such a key and that its statements write to, and under row security a policy that shows it every row. None of this was timed.
