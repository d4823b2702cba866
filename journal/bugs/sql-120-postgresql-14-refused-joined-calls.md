# sql-120. PostgreSQL 14 refused every joined statement

**How it showed.** Even `SELECT 1` failed, with "in a cast, a domain or a comparison: the store cannot read this code".

**Cause.** The fix of [sql-10](sql-10-a-session-setting-slips-in.md) follows `pg_depend`. Version 14 has a row there for each of its own routines, from no object. The store took `query_to_xml` to be within every statement's reach. Only the reservation store was tested on 14.

**Fix.** Those rows are left out (`store/postgres/indirect.go`).

**Test.** `TestOrdinaryJoinedCallsWorkOnTheOldestAndNewestPostgreSQL` (`store/postgres`).

**Attacked** by somebody else. All the tests of `store/postgres` pass on PostgreSQL 14.
