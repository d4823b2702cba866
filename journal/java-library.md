# The Java library

Its connections, its filter and its rules for threads have since been replaced: see [java-boundary.md](java-boundary.md).

The agent keeps every record ([agent-libraries](agent-libraries.md)), so the library has one hard job: to make sure that
existing JDBC and Spring code really runs inside the transaction. A statement that escapes commits at once, and no abort undoes it.

## Where it hooks in

| option | verdict |
| --- | --- |
| a `PlatformTransactionManager` of our own | Not built. It would miss `JdbcTemplate` outside `@Transactional`, and replace the manager that JPA needs. |
| JTA and `XAResource` | Not built. The agent prepares and recovers, so XA would add only a second coordinator. |
| a `DataSource` that looks at a thread-local scope | Chosen. Spring's own manager runs unchanged above it, and the library needs nothing of Spring. |

The function of `run` is called in the caller's thread, so its security context and logging context are there. Only two threads of the library touch
the socket, because interrupting a thread that is writing to a `SocketChannel` closes the channel for everybody.

Connections to the agent have a pool of our own, of about 70 lines. HikariCP would have to be told not to limit, test or set up its connections, and be replaced
whenever the agent restarts, which leaves little for it to do.

## Ways to escape, and what closes each

| way | what happens now |
| --- | --- |
| A `@Transactional` method calls `run`. Spring has bound a plain connection to the thread, and never asks the data source again. | The plain connection refuses to make statements inside a scope, and the try aborts even if that error is caught. |
| A connection is closed with a transaction open. The pool rolls it back, so the agent sees nothing left open, and the service votes yes without its changes. | The library fails the scope itself, except in a joined request. |
| A statement outlives its scope, and its connection is lent to another. | Statements are closed when the connection goes back. A connection that was never closed is not used again. |
| A step is interrupted, the application ignores that, and the step then succeeds. | Any request of a scope that got no reply fails the scope. |
| A servlet calls `startAsync`, and goes on in another thread. | It throws, and the try aborts. |
| The application hands work to its own executor. | **Nothing can detect this.** `Scope.propagating` carries the scope, as a context does in Go. An inheritable thread-local would be wrong for any pool. |

Each of the first five has a test.

## A wrong guess

I expected a decline in a joined request to abort the try. It only discards that service's work, and the caller may go on, as after a declined step. But an HTTP caller
gets no exception, so the status must tell it. The filter answers 409 with the reason, and [the protocol](../sdk/protocol.md#in-a-service-join) now says so.

## What Debian allows

Maven works offline with Debian's repository as its only mirror. Debian 12 has Spring 4.3, whose MVC needs `javax.servlet`, while current Spring needs `jakarta.servlet`.
The filter is for `jakarta`, and is tested in Tomcat 10 with Spring's JDBC and transactions, but not behind Spring MVC. The interceptor for `RestTemplate` calls no method that
returns a status, since that type changed in Spring 6. That it runs there is untried.

## The test across four languages

[It](../verify/e2e/languages) drives each library's conformance application, so no library needs a second program. A run has about 1,200 bookings.
To see that it can fail, I planted two bugs in the Java library, and ran it once with each. Neither is kept.

| planted bug | bookings that it reported |
| --- | --- |
| A client that loses its agent always says "refused". | 2 |
| A handler that throws votes yes. | 36 |

The first needs a request to be in flight when one particular agent is killed, so a run can miss it. The conformance suite has a case for just that.

**Commits.** The choice is in `aa89016`. The other options were only argued.
