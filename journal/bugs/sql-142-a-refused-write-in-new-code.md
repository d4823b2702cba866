# sql-142. In PostgreSQL, new code can swallow the refusal of a write beside a transaction

**Fixed.** A query beside a transaction may now write. The server then shows that, and the query is undone and waits its turn; see [the journal](../real-session.md). `TestAWriteIsNotDroppedThroughAViewThatComesAndGoes` and `TestAWriteIsNotDroppedBesideAReadOnlyTransaction` pass. The rest of this file is how it stood at `28b0bb78`.

**How it showed.** In a search for [sql-119](sql-119-new-code-swallows-a-time-out.md)'s siblings. A `SELECT` ran beside an open database transaction, where only reads are allowed. It called a function that was newer than the work, which caught the refusal of its write. The rest committed.

**Cause.** The store looks for such code as the work begins.

**Fixed so far.** If the code has changed by the vote, those queries are judged again, and the work gets a conflict (`judgeAgain`, in `store/postgres/admit.go`).
So does work that may have used a routine which is gone by then; see [sql-172](sql-172-new-code-loses-a-setting.md).

**Still open.** An old routine that is reached through a view, an operator or the like, which is made after the work begins and is gone by the vote. A handler can also decline for what new code returns.

**Tried,** by somebody else, in SQL: to allow the write, see that it was made, and undo it. A write does show, as a new lock on a transaction id. But a `nextval` shows nowhere, and changes the open transaction's `lastval()`, which is a new wrong answer.
And the server cannot allow a write inside a transaction that is read-only, so the gap would stay there.
What sql-172 cannot find afterwards cannot be found here either. To refuse every read beside a transaction would break ordinary code.

**Tests.** `TestAWriteInNewCodeIsNotDroppedBesideAnotherTransaction` (`store/postgres`). `TestAWriteIsNotDroppedThroughAViewThatComesAndGoes` is expected to fail.

**Cost.** That of sql-172.

**Attacked** by somebody else, who found [sql-270](sql-270-temporary-things-failed-all-work.md).
