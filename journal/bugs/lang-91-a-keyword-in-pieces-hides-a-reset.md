# lang-91. A keyword that is built from pieces hides a reset

Found by a reviewer who attacked the fix of [lang-85](lang-85-a-word-in-pieces-hid-a-reset.md).

**How it showed.** Through the agent, a routine runs `EXECUTE format('RES%s app.zone', 'ET')`, writes a row, and makes the setting again. The row has the agent's value, and commits.
So it does with `'SET LOCAL app.zone T%s'` and `'RESET SESSION %s'`. It did before [lang-85](lang-85-a-word-in-pieces-hid-a-reset.md)'s fix too.

**Cause.** The store guesses at built SQL from its strings, and takes these keywords as whole. The server shows nothing, since the value is the same after the routine.

**Fix.** The store also puts each `EXECUTE`'s text together as the server would, through `format`, `concat`, `||` and local variables, and judges that (`store/internal/sqlwork/folding.go`).
If what it cannot know stands where a keyword of a reset could, the code may reset anything, and is refused. The old guess stays, so nothing is accepted that was refused before.
What a trusted routine gets from elsewhere is still left to its mark ([lang-34](lang-34-reset-in-a-routine.md)).

**Test.** `TestAResetWhoseKeywordIsBuiltDoesNotGetTheAgentsSetting` (`internal/agent`), with controls that must not be refused.

**Cost.** Only for a connection with a setting that is not the agent's. Built SQL is also refused if it begins with a quoted name, fills in the name of a call that could be `set_config` ([lang-92](lang-92-a-built-insert-was-taken-for-a-reset.md)),
gives `format` a width, or has thousands of possible texts. So is a `SET LOCAL` or a `RESET` that is added to a variable piece by piece.

**Attacked** by a tester, with 36 resets. Two got through, and an ordinary `INSERT` was refused: both are lang-92.
