# sql-44. An extension's setting was lost in a joined call

**How it showed.** After pg_trgm's `set_limit(0.9)`, inside the transaction or before it, a joined query matched names at the default of 0.3.

**Cause.** The settings that are watched ([sql-10](sql-10-a-session-setting-slips-in.md)) left out those of extensions, and a function in C has no text to judge.

**Fix.** They are watched too. The server lists them only once a session has loaded the extension's library, so the store has it do that when it reads the catalog (`loadExtensions`, in `store/postgres/settings.go`).

**Test.** `TestAnExtensionsSettingIsObeyedOrRefused` (`store/postgres`).

**Cost.** Such a call is refused. One connection loads each extension's library whenever the database's code changes.
