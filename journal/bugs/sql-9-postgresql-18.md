# sql-9. The reservation store did nothing on PostgreSQL 18

**How it showed.** `Open` succeeded, and every batch failed with "invalid transaction termination".

**Cause.** A statement before the `CALL` set its time limit. From version 18 on that begins a transaction block, in which a procedure may not commit.

**Fix.** The `CALL` goes alone, and a domain's check on an argument sets the limit (`batch.sql`). That was not enough where the role has a `statement_timeout`, whose timer was already running, so a constant in the `CALL` first stops that.

**Tests.** `TestTheStoreWorksOnPostgreSQL18` and `TestTheStoreWorksOnPostgreSQL14`, whose servers `scripts/test` installs (`store/postgres/reserve`).

**Cost.** One more object in the schema. `KEELWRIGHT_TEST_POSTGRES_BIN` runs any suite on another version.
