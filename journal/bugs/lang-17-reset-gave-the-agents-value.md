# lang-17. `RESET` gave the agent's setting, and not the pool's

**How it showed.** Random SQL, in all three libraries. After `RESET search_path` or `SET LOCAL search_path TO DEFAULT`, statements went to the agent's schema. `RESET ROLE` gave the agent's user.

**Cause.** The connection's settings lie on top of the store's session, whose defaults are the agent's.

**Fix.** The proxy refuses to reset a setting whose value is not the agent's (`store/postgres/proxy/resets.go`). It cannot obey, since it does not know what the pool's connection would go back to.

**Tests.** `TestResettingASettingDoesNotGiveTheAgents` (`internal/agent`), and each library's test of random SQL, which draws from `sdk/testdata/random.sql`. `KEELWRIGHT_SCRIPTS` says how many scripts to run.

**Cost.** Such code must name the value. For a reset that the statement's text does not show, see [lang-34](lang-34-reset-in-a-routine.md).
