# sql-400. In MariaDB, a hidden trigger's write survived an abort

**How it showed.** On 10.11.14, with a user who lacked `TRIGGER`, a trigger wrote to a MyISAM table.

**Cause.** That version does not list triggers for such a user, and the store took the table to have none.

**Fix.** No such table may exist. `Open` requires `TRIGGER` on its own database, and assumes the worst of a database where the user lacks it. See [mariadb-checked-at-open.md](../mariadb-checked-at-open.md).

**Test.** `TestEachGrantIsRequiredAndMayComeFromARole` and `TestATableThatCannotRollBackIsRefusedWithTheFix` (`store/mysql`). They were not run on 10.11.14, which Debian no longer offers.
