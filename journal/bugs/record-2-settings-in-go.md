# record-2. A pool's or a server's settings were dropped in silence (Go, and the servers)

**Partly open.**

**How it showed.** A setting made with a statement on one of the pool's connections did not reach joined statements, which then wrote to another schema. With a `role` in the connection string, the store could not see or end its own sessions. A stricter isolation level was lowered.

**Cause.** Work runs on one of the store's connections, and not on the application's.

**Fix.**

- What the connection string, the role or the server sets is obeyed, since the store connects in the same way. It drops a `role` only to look for its own sessions.
- A plain connection notes its settings before a statement changes them. It refuses to join until the server shows that they have been put back (`store/internal/sqlwork/settings.go`).
- A stricter isolation level is refused; see [join-7](join-7-serializable-is-lowered.md).

**Tests.** `TestAJoinedCallObeysOrRefusesTheSettingsOfItsPool`, and the case "a setting that was made outside is not dropped in silence", in `store/postgres` and `store/mysql`.

**Cost.** A query before a plain connection's first `SET`, and another when it next joins.

**Still open.** MariaDB's own default, REPEATABLE READ, is lowered with no error, so `FOR UPDATE` locks no gap. To refuse it would refuse every server as it is installed, and the guide's own example. To obey it would be wrong in another way: the work is one transaction, so all of the application's would share one snapshot, and a count after a lock could be stale. `TestAJoinedCallLocksTheGapsThatTheServersDefaultWould` (`store/mysql`) shows it. Nor is a plain connection's setting noticed if a routine made it, or if it is a MariaDB user variable.
