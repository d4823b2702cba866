# lang-85. A word that was built from pieces hid a reset

**How it showed.** A routine ran `EXECUTE format('SELECT set_config(''app.%s'', NULL, true)', 'zone')`, wrote a row, and made the setting again. The row had the agent's value, and committed.
So it did with a value that was filled in there, with `format('RESET app.zo%s', 'ne')`, and with `'SET LOCAL app.zone TO def' || tail`.

**Cause.** [lang-80](lang-80-a-value-between-quotes-hid-a-reset.md) left out `set_config`. And a word was taken as whole, though built SQL appended to it.

**Fix.** Such an argument of `set_config` is not seen. A word that may be appended to counts as any setting's name that it begins, or as `DEFAULT`, `LOCAL` or `NONE` (`Changes`, in `store/internal/sqlwork`).

**Test.** More cases and controls in `TestAResetInAnotherSpellingDoesNotGetTheAgentsSetting` (`internal/agent`).

**Cost.** Built SQL is refused if it ends in, or appends to, a name with which one of the pool's own settings begins, such as `app.tenant` beside `app.tenant_id`.

**Attacked** by somebody else, with ten ordinary statements and eight resets, before and after the fix. It refused honest code ([lang-90](lang-90-a-name-was-taken-for-a-beginning.md)), and three resets still got through ([lang-91](lang-91-a-keyword-in-pieces-hides-a-reset.md)).
