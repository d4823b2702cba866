# lang-1009. Spring's hooks ran before the outcome when it had no connection to commit

**Fixed.** The outside search of the libraries found it. A confirmation was mailed for a booking that aborted.

**Cause.** The only check was in `Connection.commit`, which Spring does not call under `SUPPORTS`, or behind a lazy data source.

**Fix.** Each statement, step and call registers a synchronization whose `beforeCommit` makes the check. Such a method is still not seen if it makes none of those three.

**Test.** `aHookIsNotToldOfACommitThatSpringMakesWithNoConnection`.

**Cost.** Another transaction manager's hooks are refused too.
