# user-1007. With the guide's GORM line for MariaDB, an upsert returned other rows' ids

**Open.** The ids are fixed, and a difference of time zones in PostgreSQL is not. The outside search that followed the guides as a new user found it. An unchanged function upserted two customers, and charged the wrong one.

**Cause.** GORM asks `SELECT VERSION()` with no context, which the pool refused, so the guide told users to set `SkipInitializeWithVersion`.
Only that answer turns `RETURNING` on. Without it GORM counts up from the last insert's id, which is wrong for a row that exists.

**Fix.** That one query is allowed with any context, as `Ping` is, and the guide no longer has the flag. It costs nothing, but a program must remove the flag itself.
A copy of the search's script, without the flag and with MariaDB's risk accepted, no longer shows it.

**What is left.** When GORM opens PostgreSQL itself, it reads a `timestamp` without a zone in the connection string's `TimeZone`. With any pool that it is given, Keelwright's included, it reads that as UTC.
`TestGORMReadsATimestampInTheSameZone` shows it, and is marked as a known bug.

**Test.** `TestGORMCannotTellTheDifference` now compares with GORM's default configuration, and has an upsert.
