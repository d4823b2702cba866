# shard-2103. Every write fails once the user that made the guard is dropped

**Fixed.** The attempt to break [the checked moves](../checked-moves.md) found it.

**How it showed.** In MariaDB and MySQL, writes failed with error 1449 after a change of credentials. No release had this.

**Cause.** A trigger runs as the user that made it.

**Fix.** A process replaces other users' triggers as it starts. Writers wait behind that change.

**Test.** `TestAShardOutlivesTheDatabaseUserThatGuardedIt` (`verify/e2e/shards`).
