# lang-34. A reset in a routine gave the agent's setting, and not the pool's

**Partly open.** It still does if a function in C, or built SQL that is marked as trusted, resets a setting and the server has nothing to show: the same statement also sets it, the transaction had chosen the agent's value, or the reset is in a deferred trigger.

**How it showed.** A function or a trigger ran `SET LOCAL app.zone TO DEFAULT`, or gave `set_config` a computed null, where the pool had that setting in its `options`. The rest of the database transaction read an empty value.

**Cause.** A reset gives the value with which the store's session began. The fix of [lang-17](lang-17-reset-gave-the-agents-value.md) read only the statement's own text.

**Fix.** After each statement the proxy asks the server whether one of the connection's own settings has the agent's value, and ends the work unless the text chose that value (`store/postgres/proxy/resets.go`). The server keeps no trace of a reset that is covered within the statement. So the proxy also refuses a statement that may reset such a setting, by its own text or that of any code which it reaches (`store/postgres/indirect.go`). A computed name may be any, and a computed value may be null.

**Tests.** `TestARoutineThatResetsASettingDoesNotGetTheAgents`, `TestAResetThatNoTextShowsDoesNotGetTheAgentsSetting`, `TestAResetThatIsReachedIndirectlyDoesNotGetTheAgentsSetting` and `TestOnlyAResetThatWouldChangeASettingIsRefused` (`internal/agent`). The second's two subtests are expected to fail, and so is that of [lang-53](lang-53-a-reset-was-taken-for-a-choice.md)'s test.

**Cost.** Only for a connection with a setting that is not the agent's. Each statement takes a second round trip. One that may reset that setting is refused even if it would not have, until a computed value is put in `coalesce(…, '…')`, or the agent is given the same setting.

**Ruled out.** To make a reset give the pool's value. PostgreSQL takes that value only from its configuration and from the start of a session, and connections with different settings share one session in a transaction.

For a reset that is covered, neither the server nor a function in C has anything to read. The one fix left is to refuse every such function until it is marked, as for [sql-10](sql-10-a-session-setting-slips-in.md). That was not done.
