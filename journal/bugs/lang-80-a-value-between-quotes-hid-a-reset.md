# lang-80. A value that was filled in between quotes hid a reset

**How it showed.** A routine ran `EXECUTE 'SET LOCAL datestyle TO ''' || word || ''''` with the word `default`, wrote a row, and set `DateStyle` again. The row had the agent's value, and committed.

**Cause.** [lang-75](lang-75-resets-in-other-spellings.md) took a quoted value as seen, though a part of it was yet to be filled in.

**Fix.** Such a value is not seen (`wordsOf`, in `store/internal/sqlwork`).

**Test.** More cases in `TestAResetInAnotherSpellingDoesNotGetTheAgentsSetting` (`internal/agent`).

**Cost.** None beyond that of lang-75.

Somebody else has compared 34 more resets and fourteen ordinary statements with the server. This fix refused none of the latter. Some resets still got through, which is [lang-85](lang-85-a-word-in-pieces-hid-a-reset.md).
