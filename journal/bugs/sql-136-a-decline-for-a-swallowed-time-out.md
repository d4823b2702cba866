# sql-136. In PostgreSQL, new code that swallows a lock time-out can make a handler decline

**How it showed.** In a test of [sql-119](sql-119-new-code-swallows-a-time-out.md)'s fix. A new function catches every error and returns false. It met a row that was only locked, and the handler declined with "sold out".
Nothing commits, but the reason is false, and the client does not try again.

**Cause.** The store looked for new code only before it voted to commit.

**Fix.** That of sql-119. The store ends the wait itself, and its conflict overrules what the handler returns.

**Test.** `TestAStepDoesNotDeclineForALockTimeoutThatNewCodeSwallowed` (`store/postgres`).

**Attacked** by somebody else, with sql-119.
