# record-2. A pool's or a server's settings were dropped in silence

**How it showed.** The documents warned of it. Inside a transaction the same code wrote to another schema, ran as another role, or oversold at a lower isolation level. lang-7, join-7 and sql-5 are cases of it.

**Cause.** Joined statements run on the store's connection, and nothing carried the application's settings there.

**Fix.** The proxy obeys the settings that a connection asks for as it begins, by setting them at the start of each of its transactions (`store/postgres/proxy/settings.go`). It refuses another database, a stricter isolation level and a read-only default. Each library runs the agent's `probe` query on one of the application's own connections, and asks for what that finds. Python and TypeScript probe once for each pool. Java probes each time, since a data source may choose a schema for each caller. PostgreSQL cannot list made-up settings, so the probe looks for their names in the catalog, and each library adds more. TypeScript and Python take them from the statements with which the pool sets a connection up. Java cannot see those, so it takes them from the application's SQL, and has the try repeated if the pool has one that the connection lacks. TypeScript calls `acquire` listeners with the agent's connection, which refuses their `SET`. Go and the servers' own defaults have [a file of their own](record-2-settings-in-go.md).

What would hide a name is refused. The probe says whether the database's code computes one. Java refuses a read by a computed name, there or in a statement, until the application has listed its pool's settings. TypeScript and Python refuse a set-up that computes a name, or calls a routine when one does. Python watches from the moment of connecting, runs a pool's `check` on the agent's connection, and refuses a subclass that lends connections in its own way. Outside Linux it cannot watch, and refuses a set-up that runs any statement.

**Tests.** `TestAPoolsSettingsAreObeyedOrRefused` (`internal/agent`), "a pool's settings are obeyed or refused" and "a made-up setting that…" (Python and TypeScript), and `DataSourceTest` (Java).

**Cost.** The pool must be able to connect, and the agent's user must be a member of the pool's role. In Java each connection inside a transaction borrows one from the pool for one query. The server runs one more short statement in each savepoint, with no further round trip. A new library needs a new agent, for `probe`. The refusals also meet code that would have lost nothing. They read SQL as text, so they do not see SQL that spells `current_setting` in pieces.

**Tried.** Having the proxy refuse any name that the probe had not covered would fail each name's first use, even where no pool sets it.
