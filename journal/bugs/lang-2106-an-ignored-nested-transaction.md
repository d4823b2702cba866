# lang-2106. In Go, a function that ignored the refusal of a nested transaction committed without it

**Fixed.** Found by the attack on the fixes of joined work.

**How it showed.** The function wrote an invoice, only logged the refusal of its `Commit`, and returned nil. `Run` committed the invoice with no charge. A statement on an earlier `sql.Tx` did the same.

**Cause.** [sql-1016's fix](sql-1016-a-requests-context-passed-in-run.md) failed the try for a request's context, and not for the function's own. The bug is older than that fix.

**Fix.** Each of those refusals fails the context's try.

**Test.** `TestARefusalOfTheFunctionsOwnContextAbortsTheTry` (`verify/e2e/middleware`).

**Cost.** None.
