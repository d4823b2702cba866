# lang-1009. Spring's hooks ran before the outcome when it had no connection to commit

**Fixed.** The outside search of the libraries found it. A confirmation was mailed for a booking that aborted.

**Cause.** The only check was in `Connection.commit`, which Spring does not call under `SUPPORTS`, or behind a lazy data source.

**The first fix.** Each statement, step and call registered a synchronization whose `beforeCommit` made the check. A method that made none of those three still ran no code of Keelwright's between its start and its hook.

**Fix.** `KeelwrightTransactionManager` wraps Spring's manager, and so sees every method begin and commit. It checks again after the other hooks, since one of those may add another as it commits.
Inside a transaction, a statement, step or call under a manager that is not wrapped is refused, so a program that lacks the wrapper fails at its first transactional method that does anything.
A manager that is only around `run` needs none. One that is not wrapped, and under which no method ever uses the transaction, is code that Keelwright cannot see.

**Tests.** `aHookIsNotToldOfACommitThatSpringMakesWithNoConnection`, `aHookIsNotToldOfACommitByAMethodThatUsesNothing` and its twin behind a lazy data source, `aHookThatAnotherAddsAsSpringCommitsIsNotToldEither` and `aStatementUnderAManagerThatIsNotWrappedIsRefusedEvenIfThatIsIgnored`. They run on Spring 4.3, which is Debian's.

**Cost.** Each program that uses Spring's transactions changes one line. Another transaction manager's hooks are refused too.

**What failed.** In a throwaway trial, `Scope.runToEnd` called `initSynchronization` before the function, so that such hooks landed in the library's own set. Afterwards it refused those that would be told of a commit, and ran the others. The first marked test passed, but:

- Behind a lazy data source the mail was still sent. Spring suspends the library's set for a transaction of its own, and resumes it only after the hooks have run.
- It gave a new wrong answer. Spring runs no hook of a set that it did not begin, and the library cannot see where a method ends, or how. So a `beforeCommit` flushed the write of a method that had thrown, and a read missed that of one which had returned. `aMethodWithNoDatabaseTransactionIsFlushedWhenItReturnsAndNotIfItThrows` shows both. To refuse every hook instead would abort that correct program.
- With a set active, `JdbcTemplate` binds its connection to the thread, so `Scope.outside` was refused in two of the existing tests.
