# lang-101. A pool for another server's database of the same name wrote to the agent's

**Fixed** by [lending the agent a connection](../lending-a-connection.md). The agent must see the borrowed session on its own server. The test is `TestOnlyAPoolForTheAgentsOwnServerCanJoin` (`internal/agent`). The rest of this file describes the proxy, which is gone.

**How it showed.** The agent had `app` on one server, and the application also had a pool for `app` on another. Inside a transaction, that pool read and wrote the agent's database, and the transaction committed. It was so in all three libraries. Found by a tester of the agent and its libraries, on real processes.

**Cause.** The agent compared only the database's name.

**Fix.** The probe also gives a mark of its server (`store/postgres/proxy/origin.go`). A primary's is the time at which it started, which tells it even from a copy of its files. A standby's is its system identifier. The agent refuses a mark that its own connection string has never led to. It looks again first, so a restart or a failover needs nothing.

**Tests.** `TestOnlyAPoolForTheAgentsServerOrItsStandbyCanJoin`, `TestAPoolForACopyOfTheAgentsServerCannotJoin` and `TestAnUnprivilegedPoolCanJoinWhateverItsServerWithholds` (`internal/agent`).

**Cost.** The agent opens one more connection after each restart of its server, and for each connection that it refuses. A pool for a logical replica no longer joins.

**Still open.** A standby of a copy has the same system identifier as the agent's own standbys, so its pool is accepted: `TestAPoolForTheStandbyOfACopyCannotJoin` is expected to fail. So is a pool for a former primary of the agent's that has run on without a restart. If the server withholds `pg_postmaster_start_time` or `pg_control_system` from `PUBLIC`, which PostgreSQL does not by default, primaries or standbys are told apart only by the database's name.

**Considered.** An advisory lock that the agent could see does not reach a standby, or outlast a pooler's transaction. The store's identity is copied with the files, and a pool's role may not read it. To refuse every standby would stop applications that read from one.

**Attacked** by a tester, with unprivileged pools in all three libraries: directly, on a standby, through PgBouncer, and after crashes and a failover. Each joined, and another server's was refused.
