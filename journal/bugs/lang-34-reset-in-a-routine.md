# lang-34. A reset in a routine gave the agent's setting, and not the pool's

**Partly open.** It still does if no text shows the reset, as when an expression gives a null to `set_config`.

**How it showed.** A function or a trigger ran `SET LOCAL app.zone TO DEFAULT`, where the pool had that setting in its `options`. The rest of the database transaction read an empty value.

**Cause.** The fix of [lang-17](lang-17-reset-gave-the-agents-value.md) read only the statement's own text.

**Fix.** The store finds the routines that reset each setting, and whatever reaches them (`findResetting`, in `store/postgres/admit.go`). The proxy refuses a statement that reaches one, if the connection's value is not the agent's.

**Tests.** `TestARoutineThatResetsASettingDoesNotGetTheAgents` (`internal/agent`). Its subtest "by a null that is computed" is expected to fail.

**Cost.** Such a statement is refused even if the routine would not have come to the reset.

**Left to try.** Asking the server after each statement whether a setting has the agent's value. That costs a round trip. For a made-up name it would also refuse code that sets an empty value on purpose, since the server does not say where such a value came from.
