# sql-72. Making the guards could deadlock with the application

**How it showed.** `Migrate` kept a table locked while it waited for its parent. A transaction that had updated the parent, and went on to insert into the table, then waited for `Migrate`.

**Cause.** All the guards of [sql-52](sql-52-the-application-blocks-an-outcome.md) were made in one transaction.

**Fix.** Each step has its own transaction, and locks one table that others write to.

**Test.** `TestMakingTheGuardsDoesNotDeadlockWithTheApplication` (`store/postgres/reserve`).

**Cost.** A `Migrate` that fails may leave some guards made. The next makes the rest. A step still locks a partitioned table's partitions one after another, and one that drops a wrong foreign key locks both its ends.
