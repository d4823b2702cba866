# sql-224. In MariaDB, claims were expired on a primary that had become read-only

**How it showed.** In a search for [sql-212](sql-212-a-read-only-primary-kept-its-connections.md)'s siblings. With a privileged user, `ExpireClaims` wrote to a read-only server. No claim went early, but an old primary would differ from the one that it is to follow.

**Cause.** It did not ask. PostgreSQL refuses the write by itself.

**Fix.** It checks the server first, as the store's other writes do (`store/mysql/work.go`).

**Test.** `TestNoClaimExpiresOnAPrimaryThatIsReadOnly` (`store/mysql`, and `store/postgres`, which needed no fix).

**Cost.** One more round trip a minute.

**Attacked** by somebody else, on reading. Nothing was found.
