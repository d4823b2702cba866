# sql-136. In PostgreSQL, new code that swallows a lock time-out can make a handler decline

**How it showed.** In a test of [sql-119](sql-119-new-code-swallows-a-time-out.md)'s fix. A new function catches every error and returns false. It met a row that was only locked, and the handler declined with "sold out".
Nothing commits, but the reason is false, and the client does not try again.

**Cause.** The store looks for new code only before it votes to commit. So this needs a routine that is newer than the step or joined transaction, or for a whole part, less than a second old.

**Open.** No fix has been tried. A slow handler that fails could be followed by the same check. That would not cover joined SQL, whose application has the result at once.
The cancel that sql-119 describes would cover both.

**Test.** `TestAStepDoesNotDeclineForALockTimeoutThatNewCodeSwallowed` (`store/postgres`) is expected to fail.
