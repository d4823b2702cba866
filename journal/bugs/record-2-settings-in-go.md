# record-2. A pool's or a server's settings were dropped in silence (Go, and the servers)

**Partly open.**

**How it showed.** A setting made with a statement on one of the pool's connections did not reach joined statements, which then wrote to another schema. With a `role` in the connection string, the store could not see or end its own sessions. A stricter isolation level was lowered.

**Cause.** Work runs on one of the store's connections, and not on the application's.

**Fix.**

- What the connection string, the role or the server sets is obeyed, since the store connects in the same way. It drops a `role` only to look for its own sessions.
- A plain connection notes its settings before a statement changes them. It refuses to join until the server shows that they have been put back (`store/internal/sqlwork/settings.go`).
- MariaDB's own default, REPEATABLE READ, is obeyed by running the work at SERIALIZABLE (`store/mysql/isolation.go`). The store then reads its floor on another connection, and inserts a claim before it reads it, so that its own reads lock nothing.
- A stricter isolation level is refused; see [join-7](join-7-serializable-is-lowered.md).

**Tests.** `TestAJoinedCallObeysOrRefusesTheSettingsOfItsPool`, and the case "a setting that was made outside is not dropped in silence", in `store/postgres` and `store/mysql`. `TestAJoinedCallLocksTheGapsThatTheServersDefaultWould`, and those of `store/mysql/isolation_test.go`.

**Cost.** A query before a plain connection's first `SET`, and another when it next joins. At MariaDB's default level a joined read conflicts with a held write, and holds up other programs' writes until the outcome. Two tries that look for missing rows in one gap, and then insert there, conflict too. With six clients that each looked for a new, rising key and inserted it, 546 of 842 transactions failed on deadlocks after their tries, and none at READ COMMITTED. With six that read one row and then updated it, 54 of 183 did. It needs `binlog_format = ROW`, since statements stopped a standby in one run of four ([sql-8](sql-8-held-parts-stop-a-standby.md)). The store sets that if its user may, and otherwise refuses such work on a server with a binary log ([sql-25](sql-25-a-log-that-could-not-be-replayed.md)). READ COMMITTED in the connection string avoids all of these.

**Considered.** To run the work at REPEATABLE READ itself. All of the application's transactions would share one snapshot, so a count after a lock could be stale, and `XA PREPARE` would release the gaps.

**Still open.** A plain connection's setting is not noticed if a routine made it, or if it is a MariaDB user variable that no routine or trigger uses. The last case of `TestAJoinedCallSeesAVariableThatWasSetOutside` (`store/mysql`) shows it.
