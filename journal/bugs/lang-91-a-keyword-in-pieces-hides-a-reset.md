# lang-91. A keyword that is built from pieces hides a reset

**How it shows.** Through the agent, a routine runs `EXECUTE format('RES%s app.zone', 'ET')`, writes a row, and makes the setting again. The row has the agent's value, and commits.
So it does with `'SET LOCAL app.zone T%s'` and `'RESET SESSION %s'`. It did before [lang-85](lang-85-a-word-in-pieces-hid-a-reset.md)'s fix too.

**Cause.** The store guesses at built SQL from its strings, and takes these keywords as whole. The server shows nothing, since the value is the same after the routine.

**Still open.** No fix has been tried for these three. Each fix from lang-70 to lang-85 added spellings and left others, and the last refused honest code ([lang-90](lang-90-a-name-was-taken-for-a-beginning.md)).

**Test.** `TestAResetWhoseKeywordIsBuiltDoesNotGetTheAgentsSetting` (`internal/agent`) is expected to fail.
