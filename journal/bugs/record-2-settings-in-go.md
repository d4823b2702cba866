# record-2. A pool's or a server's settings were dropped in silence (Go, and the servers)

**How it showed.** A setting made with a statement on one of the pool's connections did not reach joined statements, which then wrote to another schema. With a `role` in the connection string, the store could not see or end its own sessions. A stricter isolation level was lowered.

**Cause.** Work runs on one of the store's connections, and not on the application's.

**Fix.**

- What the connection string, the role or the server sets is obeyed, since the store connects in the same way. It drops a `role` only to look for its own sessions.
- If a plain connection has run anything since it last joined, the server is asked for its settings, and it refuses to join until they have been put back (`Sentry`, in `store/internal/sqlwork/settings.go`). MariaDB's user variables are copied to the work, since most are scratch space.
- PostgreSQL cannot list made-up settings. If that connection's statements or any routine may make one without naming it, a joined statement that reads a setting by a computed name is refused, as is one that can reach such a read in any routine, view, policy or default (`store/postgres/indirect.go`). So is SQL that the store cannot read, and a function in C, unless it is marked as reading no such setting; see [sql-10](sql-10-a-session-setting-slips-in.md).
- MariaDB's own default, REPEATABLE READ, is obeyed by running the work at SERIALIZABLE (`store/mysql/isolation.go`). The store then reads its floor on another connection, and inserts a claim before it reads it, so that its own reads lock nothing.
- A stricter isolation level is refused; see [join-7](join-7-serializable-is-lowered.md).

**Tests.** `TestAJoinedCallObeysOrRefusesTheSettingsOfItsPool`, and the case "a setting that was made outside is not dropped in silence", in `store/postgres` and `store/mysql`. `TestASettingThatNoTextShowsIsObeyedOrRefused` and `TestASettingIsNotLostInCodeThatIsReachedIndirectly` (`store/postgres`). `TestAJoinedCallSeesAVariableThatWasSetOutside`, `TestAVariableJoinsWithItsTypeAndDoesNotComeBackOnceReplaced`, `TestAJoinedCallLocksTheGapsThatTheServersDefaultWould`, and those of `store/mysql/isolation_test.go`.

**Cost.** A query or two when a connection joins after any plain statement, and one for each user variable. Work that was given a variable costs a new connection. At MariaDB's default level a joined read conflicts with a held write, holds up other programs' writes until the outcome, and can deadlock ([sql-40](sql-40-reads-before-writes-deadlocked.md)). It needs `binlog_format = ROW`, since statements stopped a standby in one run of four ([sql-8](sql-8-held-parts-stop-a-standby.md)). The store sets that if its user may, and otherwise refuses such work on a server with a binary log ([sql-25](sql-25-a-log-that-could-not-be-replayed.md)). READ COMMITTED in the connection string avoids all of these.

**Considered.** To run the work at REPEATABLE READ itself. All of the application's transactions would share one snapshot, so a count after a lock could be stale, and `XA PREPARE` would release the gaps.

The refusal of code in C was attacked by somebody else, with [sql-10](sql-10-a-session-setting-slips-in.md).
