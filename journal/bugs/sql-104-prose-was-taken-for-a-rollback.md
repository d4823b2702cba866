# sql-104. Prose in a value was taken for the end of a transaction

**How it showed.** In PostgreSQL, a statement that had the literal `'One anchor; end fittings and chain included'` was refused with `ErrEnded`. Some ORMs and drivers write every value into the statement.

**Cause.** The check for `END AND CHAIN` and its like looked inside strings.

**Fix.** It also needs a statement that begins with such a word (`restarts`, in `store/postgres/guard.go`). A text with a backslash is still refused, since a setting decides where its strings end.

**Test.** `TestProseInAValueIsNotTakenForTheEndOfATransaction` (`store/postgres`).

**Cost.** None.
