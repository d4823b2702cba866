# lang-105. A pool's setting was dropped if only an extension or a parameter's default read it

**How it showed.** A Java pool set `pg_trgm.similarity_threshold`, and an `UPDATE` changed one row outside a transaction and three inside. A function whose parameter had `DEFAULT current_setting('app.tenant', true)` stored the tenant outside, and null inside. Found by a tester of the agent and its libraries, on real processes.

**Cause.** A session does not list an extension's setting until it has loaded that extension, and Java does not see how a pool sets its connections up. The search of the database's code for names, which Go shares, left out the defaults of parameters.

**Fix.** The agent loads the extensions as it starts, and puts the names of their settings in the probe. The search reads the defaults too.

**Test.** `TestAPoolsSettingThatNoStatementNamesIsObeyed` (`internal/agent`).

**Cost.** None was measured.

**Still open.** In Java, the setting of an extension that was installed after the agent started is still dropped, until the agent restarts: `TestAPoolsSettingForAnExtensionThatIsNewerThanTheAgentIsObeyed` is expected to fail. The probe could load the extensions itself, but it is one query, which cannot catch a library's failure to load, and it would load them all into every connection of the application. That was not tried.
