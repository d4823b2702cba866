# lang-80. A value that was filled in between quotes hid a reset

**How it showed.** A routine ran `EXECUTE 'SET LOCAL datestyle TO ''' || word || ''''` with the word `default`, wrote a row, and set `DateStyle` again. The row had the agent's value, and committed.

**Cause.** [lang-75](lang-75-resets-in-other-spellings.md) took a quoted value as seen, though a part of it was yet to be filled in.

**Fix.** Such a value is not seen (`wordsOf`, in `store/internal/sqlwork`).

**Test.** More cases in `TestAResetInAnotherSpellingDoesNotGetTheAgentsSetting` (`internal/agent`).

**Cost.** None beyond that of lang-75.
