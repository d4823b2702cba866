# sql-9003. `database check` passed blank tables that did not open

**Fixed.**

**How it showed.** In PostgreSQL the tables came from a dump of the schema, and the role had only the grants that `keelwright database check` had asked for. The check said that the database was ready, and `Open` failed.

**Cause.** [Blank tables](adopt-6-tables-from-a-dump-did-not-open.md) get their first rows from `Open`. The check never asked for `INSERT` on the two tables that need them.

**Fix.** It asks for that if the tables are blank.

**Test.** `TestCheckAndOpenNameAllThatIsMissingAtOnce`.

**Cost.** One query, only for blank tables.
