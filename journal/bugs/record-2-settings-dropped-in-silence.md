# record-2. A pool's or a server's settings were dropped in silence

**Partly open.** A setting with a made-up name, such as `app.region`, is still lost if a pool sets it by a statement and only the application's own SQL or a view reads it. So is one that a TypeScript pool sets in an `acquire` listener.

**How it showed.** The documents warned of it. Inside a transaction the same code wrote to another schema, ran as another role, or oversold at a lower isolation level. lang-7, join-7 and sql-5 are cases of it.

**Cause.** Joined statements run on the store's connection, and nothing carried the application's settings there.

**Fix.** The proxy obeys the settings that a connection asks for as it begins, by setting them at the start of each of its transactions (`store/postgres/proxy/settings.go`). It refuses another database, a stricter isolation level and a read-only default. Each library runs the agent's `probe` query on one of the application's own connections, and asks for what that finds. Python and TypeScript probe once for each pool. Java probes each time, since a data source may choose a schema for each caller. Go and the servers' own defaults have [a file of their own](record-2-settings-in-go.md).

**Tests.** `TestAPoolsSettingsAreObeyedOrRefused` (`internal/agent`), whose last case is the open one. "a pool's settings are obeyed or refused" (Python and TypeScript), and `DataSourceTest` (Java).

**Cost.** The pool must be able to connect, and the agent's user must be a member of the pool's role. In Java each connection inside a transaction borrows one from the pool for one query. The server runs one more short statement in each savepoint, with no further round trip. A new library needs a new agent, for `probe`.

**Tried.** PostgreSQL has no way to list settings with made-up names, so the probe looks for their names in the catalog. Left to try: have the proxy report the names that statements give to `current_setting`, and the library probe again.
