# lang-103. The agent dropped a pool's empty setting, and its `extra_float_digits`

**How it showed.** A pool set `app.tenant` to the empty string, and inside a transaction it had the database's value, `main`. In a database with `extra_float_digits = 0`, JDBC read exact floats outside a transaction and rounded ones inside. Found by a tester of the agent and its libraries, on real processes.

**Cause.** The probe took an empty setting for none. The proxy ignored `extra_float_digits`, which is right only if both sides have it above 0.

**Fix.** Both are obeyed as any other setting is. Within a scope, `SET extra_float_digits` is refused unless it changes nothing.

**Test.** `TestAPoolsSettingIsObeyedWhereTheDatabaseHasAnother` (`internal/agent`).

**Cost.** Where the pool's value is not the agent's, each statement is checked for a reset, as with any such setting.

**Attacked** by a tester, also behind PgBouncer. Nothing was found.
