# lang-1009. Spring's hooks ran before the outcome when it had no connection to commit

**Partly open.** The outside search of the libraries found it. A confirmation was mailed for a booking that aborted.

**Cause.** The only check was in `Connection.commit`, which Spring does not call under `SUPPORTS`, or behind a lazy data source.

**Fix.** Each statement, step and call registers a synchronization whose `beforeCommit` makes the check.

**What cannot be fixed.** A method that makes none of those three runs no code of Keelwright's between its start and its hook. To the library, a function that calls it is the same as one that does not, and that one must not be refused. `aHookIsNotToldOfACommitByAMethodThatUsesNothing` is marked, and so is its twin behind a lazy data source.

**Test.** `aHookIsNotToldOfACommitThatSpringMakesWithNoConnection`.

**Cost.** Another transaction manager's hooks are refused too.

**What failed.** In a throwaway trial, `Scope.runToEnd` called `initSynchronization` before the function, so that such hooks landed in the library's own set. Afterwards it refused those that would be told of a commit, and ran the others. The first marked test passed, but:

- Behind a lazy data source the mail was still sent. Spring suspends the library's set for a transaction of its own, and resumes it only after the hooks have run.
- It gave a new wrong answer. Spring runs no hook of a set that it did not begin, and the library cannot see where a method ends, or how. So a `beforeCommit` flushed the write of a method that had thrown, and a read missed that of one which had returned. `aMethodWithNoDatabaseTransactionIsFlushedWhenItReturnsAndNotIfItThrows` shows both. To refuse every hook instead would abort that correct program.
- With a set active, `JdbcTemplate` binds its connection to the thread, so `Scope.outside` was refused in two of the existing tests.
