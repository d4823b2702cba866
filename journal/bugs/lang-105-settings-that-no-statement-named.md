# lang-105. A pool's setting was dropped if only an extension or a parameter's default read it

**Closed,** since a transaction now runs in the pool's own session ([java-boundary.md](../java-boundary.md)). The test is `PoolTest.theSettingOfANewExtensionThatThePoolsRoleMayNotCallIsObeyed` (Java). What follows is its history.

**How it showed.** A Java pool set `pg_trgm.similarity_threshold`, and an `UPDATE` changed one row outside a transaction and three inside. A function whose parameter had `DEFAULT current_setting('app.tenant', true)` stored the tenant outside, and null inside. Found by a tester of the agent and its libraries, on real processes.

**Cause.** A session does not list an extension's setting until it has loaded that extension, and Java does not see how a pool sets its connections up. The search of the database's code for names, which Go shares, left out the defaults of parameters.

**Fix.** The agent loads the extensions as it starts, and puts the names of their settings in the probe. The probe itself loads those that came later. The search reads the defaults too.

**Tests.** `TestAPoolsSettingThatNoStatementNamesIsObeyed` and `TestAPoolsSettingForAnExtensionThatIsNewerThanTheAgentIsObeyed` (`internal/agent`).

**Cost.** None was measured. Until the agent restarts, a new extension is loaded into each connection that is probed, and one that cannot be loaded fails the probe.

**Attacked** by a tester, also with an extension that was newer than the agent, and by another, who found what is left.

**What that left open.** In Java, a role that may call none of a new extension's functions cannot load it, so its setting is dropped until the agent restarts. That shows only through a `SECURITY DEFINER` function:
`TestAPoolsSettingForANewExtensionThatItsRoleMayNotCallIsObeyed` is expected to fail. To fail the probe instead would stop every transaction of every such role, in all languages, whenever an extension for administrators was installed.
