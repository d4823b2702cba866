# sql-31. An outcome also changed the tables that inherit

**How it showed.** Aborting a claim deleted a row with that key from a table that inherits. A take was given back there too.

**Cause.** `UPDATE` and `DELETE` include such tables, and a unique index does not.

**Fix.** The statements say `ONLY`, unless the table is partitioned.

**Tests.** `TestAnOutcomeLeavesATableThatInheritsAlone` (`store/postgres/reserve`).

**Cost.** A `Counter` no longer finds a row that is in an inheriting table. Declare that table.
