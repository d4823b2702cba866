# lang-6. A Java task on a propagating executor could run outside the transaction

**How it showed.** `future.thenAcceptAsync(…, Scope.propagating(executor))` wrote a row, the transaction aborted, and the row stayed.

**Cause.** The executor took the scope of the thread that submitted. For a stage that is whichever thread completes the one before, which may be in no transaction, or in another.

**Fix.** A dependent stage runs in the scope in which the executor was wrapped. If there was none, nobody can know its scope, so its statements and calls fail with an error that says what to do. Other tasks keep their submitter's scope.

**Tests.** `anAbortUndoesAStageThatWasGivenAPropagatingExecutor` and `aStageCannotEscapeThroughAnExecutorThatWasWrappedAtStartUp` (Java).

**Cost.** On an executor that was wrapped at start-up, a stage that uses a wrapped data source or client fails even if it belongs to no transaction. Only the JDK's stages can be recognised. Another library that submits from a thread of its own is still "another thread" to such an executor.
