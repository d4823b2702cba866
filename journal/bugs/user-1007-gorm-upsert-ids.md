# user-1007. With the guide's GORM line for MariaDB, an upsert returned other rows' ids

**Fixed.** The outside search that followed the guides as a new user found it. An unchanged function upserted two customers, and charged the wrong one.

**Cause.** GORM asks `SELECT VERSION()` with no context, which the pool refused, so the guide told users to set `SkipInitializeWithVersion`.
Only that answer turns `RETURNING` on. Without it GORM counts up from the last insert's id, which is wrong for a row that exists.

**Fix.** That one query is allowed with any context, as `Ping` is, and the guide no longer has the flag. It costs nothing, but a program must remove the flag itself.
A copy of the search's script, without the flag and with MariaDB's risk accepted, no longer shows it.

**The same mistake in PostgreSQL.** GORM's own pool reads a `timestamp` without a zone in the connection string's `TimeZone`, and pgx's reads it as UTC. `OpenDB` stands in for both, so either choice moved somebody's times by hours. It now uses the zone for a query that GORM makes, which it sees on the stack. That costs a walk of the stack, only with such a column and a zone other than UTC. `TestGORMReadsATimestampInTheSameZone` shows it.

**Test.** `TestGORMCannotTellTheDifference` now compares with GORM's default configuration, and has an upsert.
