# Java: one boundary, the pool's own connection, and no thread outside by accident

**Problem.** The library guessed three things. It copied a pool's session onto a connection to the agent's proxy, with a probe and a search of SQL for names of settings (lang-34, 92, 101, 105, 106, 123).
It took a whole filter chain for the handler. And it took any thread without a scope to be outside, so it had to read stacks to find whose task a thread was running (lang-6, 107, 110). An `@Async` write inside a transaction
committed by itself, with no error. This entry replaces the mechanisms of [java-library.md](java-library.md).

## The connection

The agent borrows one connection of the application's pool for each transaction. Every `getConnection` in it returns a wrapper with its own auto-commit and read-only modes. Statements are the driver's own, and run when the agent gives them a turn.

| option | verdict |
| --- | --- |
| Keep the borrowed connection in manual-commit mode | Cursors and large objects would work. But the driver would send `BEGIN` by itself, `setAutoCommit(true)` would commit, and `ResultSet.next` would use the session outside any turn. |
| **Keep it in auto-commit mode** | Chosen. The driver never begins or ends anything, and reads each result whole. The wrapper makes savepoints in SQL, and the driver itself refuses large objects. |
| Take the connection at the first `getConnection`, on the handler's thread | A data source could then choose by a thread-local. But work begins before the handler, with its key, and moving it cost a second `BEGIN` and dropped its lock. A second tenant in one transaction would still get the first one's connection. |
| **Take it when the work begins** | Chosen. `dataSource` became `lend`, so every program must be looked at, and Spring's two classes for data sources that stand in front of others are refused. |

**A wrong guess.** The agent's statements were first sent with the driver's internal flag for the simple protocol, and the conformance suite passed. From what I know of the driver, it splits a text into statements before it looks at that flag, and so would have run
the rest after one had failed. I did not reproduce that. They now go through `Statement.execute`, which sends one `Sync`. The pool's `autosave` is turned off around them, or it would roll their failures back.

**Wrapping (lang-124).** The old wrapper had a list of types that lead back to a connection, and testers found a refcursor, and then an array. Now any result that implements an interface of `java.sql` is wrapped, by its class at run time, and
wrappers are unwrapped when they are passed back. Methods are refused unless they are getters or on a short list of harmless ones. That also covered a `Blob` and `commit`, which nobody had reported. The price is that an array can no longer be cast to `PgArray`.

**Closing (lang-125).** `close` is a `ROLLBACK` in its turn. `abort` may not wait, so it fails the scope if a call is in progress or a transaction is open. The wrapper knows both, where the driver knew only the second.

## The boundary

| option | verdict |
| --- | --- |
| The filter, as before | A filter or an `@ExceptionHandler` behind it can turn half a handler into a 200. |
| A wrapper for a servlet, or a function of a request and a response | That is the shape of `chain::doFilter`. It also does not fit a controller, which returns its value. |
| **`Scope.join(() -> value)`, with a filter that only holds the response** | Chosen. The scope ends when the function does. The agent is told when the status is known, since encoding the value may still fail. |

The request joins only when it reaches `Scope.join`, so a route that is not wrapped takes no connection, and gets no receipt.

## Each way to be outside

A thread now has one of three places, or none, and with none its statements and calls are refused. An ordinary request's other threads have none either, so the mistake shows in a test that has no transaction.

| way | now |
| --- | --- |
| another thread | Refused, unless it is in `Scope.propagating` or `Scope.outside`. An inherited thread-local would be wrong for any pool. |
| a task that a waiting thread takes from a `ForkJoinPool` | On any other thread it is refused unless it names its place, and if it does, that overrides the thread's. So the walk of the stack for each statement is deleted. |
| an executor that was wrapped earlier | It runs tasks where it was wrapped, and the submitter can only refuse. The test of the JDK's class names is deleted. My first version refused only a submitter in a transaction, which let a stage through that a third thread submitted. |
| a task that nobody waits for | The scope waits a second for it, and then fails. Refusing only its late statements would have been a race. |
| a connection from before the boundary | Refused inside, and on a thread with no place. |
| `Scope.outside` while Spring has bound the transaction's connection | Refused, since the write would be inside by accident. |
| a filter's statement for a request with a ticket | Refused, and the try aborts, unless it is in `Scope.outside`. |
| Spring's `afterCommit` | The commit is refused if a registered hook overrides `afterCommit` or `afterCompletion`, unless the application allows that hook. To put hooks off was not possible: a service is never told the outcome, and may have restarted by then. |

## What no design can see

- **A data source that is not wrapped.** Its statements pass through none of our code, and at the server they look like any other client's. If a handler uses nothing else, it fails for not having used its transaction. If it uses both, nobody can tell that from a deliberate write to another database.
- **A callback on another request's thread.** When request B completes a future, A's `thenApply` runs in B's thread, and is to JDBC exactly like B's own code. Only a handle that is passed to each statement tells them apart, and Spring's transactions have none. A connection that A took is such a handle, and is refused there.
- **A pool of the application's own making that reads a thread-local.** `getConnection` does not say what it read. It gives every transaction the same wrong connection, from the first on.

## That the tests can fail

Five faults were planted together, and none is kept: arrays left unwrapped, no check of hooks, an executor that ignores a `run` in progress, a filter that ignores what the handler threw, and an `abort` that ignores a call in progress.
A test named for each of the first four failed. The fifth went unnoticed, since the wrapper's `BEGIN` comes before the first statement, so that check matters only for a statement that commits by itself. `aStatementWhoseConnectionIsAbortedDoesNotCommit` was written for that.

`RandomSqlTest` passes with its 40 scripts. With `KEELWRIGHT_SCRIPTS=500` it fails on five (44, 72, 100, 204 and 312). In each a `SET search_path` for the session is accepted and then undone, so a later statement
gives another result than the database's. None of the five committed: the store refuses that at the vote, where the proxy refused the statement. The test was left as it is.

## Costs

A statement is one request to the agent and one turn, on the Unix socket, and `getConnection` is one request. The library adds no round trip to the database. Before, each `getConnection` borrowed a second connection for the probe, and each statement walked the stack.
`LoadTest` makes 480 requests from 16 clients over Tomcat, HikariCP, Spring's transactions and both HTTP clients. In one run 270 committed, 166 aborted and 44 were ordinary, and every service had exactly the rows that it should.
