# lang-1009. Spring's hooks ran before the outcome when it had no connection to commit

**Partly open.** The outside search of the libraries found it. A confirmation was mailed for a booking that aborted.

**Cause.** The only check was in `Connection.commit`, which Spring does not call under `SUPPORTS`, or behind a lazy data source.

**Fix.** Each statement, step and call registers a synchronization whose `beforeCommit` makes the check.

**What cannot be fixed.** A method that makes none of those three runs no code of Keelwright's between its start and its hook. To the library, a function that calls it is the same as one that does not, and that one must not be refused. `aHookIsNotToldOfACommitByAMethodThatUsesNothing` is marked.

**Test.** `aHookIsNotToldOfACommitThatSpringMakesWithNoConnection`.

**Cost.** Another transaction manager's hooks are refused too.

**Left to try.** A second reader did not agree. The library could begin Spring's synchronization as a scope is entered, so that such hooks land in its own set. That has not been tried.
