# sql-47. A part got its vote, and its role or its table refused every commit

**How it showed.** A `Rows` table with no index lacked the `INSERT` privilege, or had gained a `NOT NULL` column or a default that fails. A `Custom`'s `Cancel` lacked a privilege. The part stayed held.

**Cause.** For such a table only the values' types were checked. Preparing a statement checks no privilege.

**Fix.** Every row is inserted and rolled back before the vote. `Open` has the server explain `Confirm` and `Cancel`, which checks the privileges that they need themselves.

**Tests.** `TestARowOfAPlainTableIsTriedToo` and `TestOpenRefusesACustomThatItsRoleCouldNotFinish` (`store/postgres/reserve`).

**Cost.** A table with no index loses its shortcut, and went from 12,600 parts a second to 9,900, in one run of `BenchmarkParts` on a busy machine.
