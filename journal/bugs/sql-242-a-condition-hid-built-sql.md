# sql-242. In PostgreSQL, a condition hid the SQL that followed it

**How it showed.** A joined call made a setting for the session, and was not refused, with `IF a <> '--' THEN EXECUTE '…'`. The same went for the first statement in a loop over `EXECUTE … USING`.

**Cause.** To guess at built SQL, the scanner joined all the strings up to a semicolon, and skipped those after `USING`. So the condition's string made a comment of the rest.

**Fix.** The `THEN` or `LOOP` of a statement ends the guess too (`built`, in `store/internal/sqlwork/tokens.go`).

**Attacked** by somebody else, by reading only: `CASE` as a statement and as an expression, `WHILE`, `MERGE` and `USING` showed no fault.

**Test.** New cases of `TestAJoinedCallHidesNoSettingBehindARareSpelling` (`store/postgres`).

**Cost.** None.
