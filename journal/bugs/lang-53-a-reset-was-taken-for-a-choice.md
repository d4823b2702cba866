# lang-53. A reset was taken for a value that the statement had chosen

**How it showed.** A trusted routine ran `'SET LOCAL app.zone TO ' || zone` with `DEFAULT`, or a statement set `app.zone` to `'west'` and then reset it in SQL that no text showed. The transaction went on with the agent's empty value, and committed.

**Cause.** The server showed the agent's value, but [lang-34](lang-34-reset-in-a-routine.md)'s fix let that pass if the text gave the setting any value at all.

**Fix.** A value that built SQL fills in without quotes may be `DEFAULT`, so it is refused. A value that is seen not to be empty does not excuse an empty setting (`store/internal/sqlwork/changes.go`).
Other values are not compared, since the server has its own spellings. Only code that is falsely marked as trusted can hide a reset behind that.

**Test.** `TestAResetIsNotTakenForAValueThatWasChosen` (`internal/agent`).

**Cost.** Trusted code that fills in one of the pool's own settings is refused until it uses `%L`, `%I`, `quote_literal` or `quote_ident`.

Somebody else has tried to break it, and found [lang-62](lang-62-two-more-resets-passed-for-values.md).
