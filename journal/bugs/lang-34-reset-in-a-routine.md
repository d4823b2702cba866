# lang-34. A reset in a routine gave the agent's setting, and not the pool's

**Fixed** by [lending the agent a connection](../lending-a-connection.md). The test is "has its pool's settings, and a reset gives them back, however it is reached" in `TestALentConnection` (`internal/agent`). The rest of this file describes the proxy, which is gone.

**How it showed.** A function or a trigger ran `SET LOCAL app.zone TO DEFAULT`, or gave `set_config` a computed null, where the pool had that setting in its `options`. The rest of the database transaction read an empty value.

**Cause.** A reset gives the value with which the store's session began. The fix of [lang-17](lang-17-reset-gave-the-agents-value.md) read only the statement's own text.

**Fix.** After each statement the proxy asks the server whether one of the connection's own settings has the agent's value, and ends the work unless the text chose that value (`store/postgres/proxy/resets.go`). The server keeps no trace of a reset that is covered within the statement. So the proxy also refuses a statement that may reset such a setting, by its own text or that of any code which it reaches (`store/postgres/indirect.go`). A computed name may be any, and a computed value may be null. A function in C is refused unless it is known or marked, as in [sql-10](sql-10-a-session-setting-slips-in.md). The mark says that the code resets nothing. If that is false, the server still shows a reset that is not covered.

**Tests.** `TestARoutineThatResetsASettingDoesNotGetTheAgents`, `TestAResetThatNoTextShowsDoesNotGetTheAgentsSetting`, `TestAResetThatIsReachedIndirectlyDoesNotGetTheAgentsSetting` and `TestOnlyAResetThatWouldChangeASettingIsRefused` (`internal/agent`).

**Cost.** Only for a connection with a setting that is not the agent's. Each statement takes a second round trip. One that may reset that setting is refused even if it would not have, until a computed value is put in `coalesce(…, '…')`, or the agent is given the same setting.

**Ruled out.** To make a reset give the pool's value. PostgreSQL takes that value only from its configuration and from the start of a session, and connections with different settings share one session in a transaction.

The refusal of code in C was attacked by somebody else, with [sql-10](sql-10-a-session-setting-slips-in.md).

**Why the rest has no fix.** Neither the text nor the server shows such a reset, so the only cure would be to believe no mark, and to refuse all the code that the guide lets you mark. The loss ends with the database transaction.
