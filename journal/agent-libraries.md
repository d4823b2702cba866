# Libraries for other languages: a stream, and a PostgreSQL proxy

**Problem.** Outside Go there were no results, steps, keys or joined calls. A service wrote six endpoints and its own record of duplicates, and
[twice](agent-records.md) a careful reading of our guide [lost or doubled a change](agent-failover.md). Three libraries were about to be written. Whatever
a library has to get right, it would have to get right three times.

## Who holds the database connection

Only the third was built, so the choice rests on reasoning and on the tests named.

- **The library runs the handler on its own connection, and executes statements that the agent hands it.** The application's statements take no extra hop. But the
  statements are the small part. Each library would also need what `store/internal/sqlwork` does: one connection kept for the work across calls, the application's
  commits turned into savepoints, turns among overlapping calls, and a guard against `COMMIT`. It would have to notice a `PREPARE TRANSACTION` that answers `ROLLBACK`,
  and the warning of a cancelled wait for the standby. And a frozen application could send its `PREPARE TRANSACTION` at any later time.
- **The library sends SQL to the agent as messages.** The agent holds the connection, but each library must then implement its language's driver interface, with all of
  PostgreSQL's types. For JDBC that is hundreds of methods.
- **The agent is a PostgreSQL server to the application's own driver.** Chosen. The connection that is prepared is the Go store's, and the proxy's statements
  go through the same savepoints and guards as a Go handler's. The store itself gained one small file.

So the known traps need no new answer.

| trap | what happens |
| --- | --- |
| the application is killed, or hangs | The agent has the connection, and rolls the work back. A statement that hangs has its session ended. |
| the agent is killed | Its connections close, which rolls back open work. What was prepared is found by the next agent, or by another replica. |
| a prepare lands after the scan | The store lists what is held twice a second. `TestAPrepareThatLandsLateIsReleased` has the case. |
| a failed transaction answers `ROLLBACK` | The application never sends `PREPARE TRANSACTION`, and the store checks its own. |

The proxy works by statements, and not by bytes. Work outlives the application's connection and can be shared by several, so no session state may reach the
server. Named statements are kept in the proxy, and parsed again for each use. `DEALLOCATE ALL`, which psycopg sends by itself, would otherwise drop the store's own.

**Costs.** Each statement takes one more local hop, and is planned each time. A batch takes a round trip for each statement. A payload of `Commit` goes by way of
work, as one of `Exec` does, so that there is one path. It therefore takes more round trips than in Go, waits a fixed 50 ms for a lock whatever its priority, and never
reports `contended`. None of these has been timed.

**What the real drivers showed.** We ran psycopg 3.1, node-postgres 8 and the JDBC driver 42.5 through prepared statements, batches, savepoints and cursors. One thing failed:
psycopg declares a cursor in SQL and then describes it by name, and the proxy knew only the portals that it had bound. Two things shaped the design. psycopg sends `BEGIN` before
any first statement, even `SET keelwright.scope`, so the proxy's `BEGIN` does nothing until a statement follows. And it does not commit unless asked, so a handler could
have voted for changes that were then rolled back. A handler or a client's function that leaves a transaction open now fails.

## The stream

- **gRPC streams** need a runtime that Debian does not supply for all three languages.
- **HTTP** needs a server in every process, and costs a request for each message.
- **Lines of JSON on a Unix socket.** Chosen. Every standard library has the socket, and the file's mode keeps out other users and web pages. JDBC cannot use a Unix socket,
  so the proxy is on loopback, with a password that only the socket gives out.

The agent calls the SDK's own `Run`, and asks the library for each try. So retries, budgets and keys exist once, and a library has no loop.

The [HTTP API](../docs/guides/agent-http.md) has `Begin` and `Submit`, so that a caller knows the id before anything is sent. `Run` makes its id last, and may make several. So the agent announces each id,
and waits for the library to answer. We first meant only to write the id to the socket before submitting. But a library may drop what it has not read when a write fails, and would then look up an earlier try,
and report an abort for work that had committed. A request with a key needs no announcement.

The HTTP API and the six endpoints stay, for processes with no library and for other stores. The guide's PostgreSQL statements for those endpoints have gone.

## Speed

The target is half the SDK's rate, and under 1 ms more wait, with stores that do nothing. `go test ./internal/agent/stream -run '^$' -bench Agent` has the reference library and an agent at the client
and at each of three services, all in processes of their own. These are three runs at `32709ba`, on a quiet 32-core VM. No transaction failed.

| transaction | SDK, commits/s | agent, commits/s | SDK, median wait in ms | agent, median wait in ms |
| --- | --- | --- | --- | --- |
| whole | 61,200 | 30,200 | 1.12 | 2.19 |
| whole | 67,500 | 31,600 | 1.08 | 2.21 |
| whole | 64,300 | 30,700 | 1.09 | 2.05 |
| three steps | 27,600 | 15,400 | 2.03 | 5.22 |
| three steps | 30,800 | 16,800 | 2.11 | 4.65 |
| three steps | 28,400 | 15,600 | 1.93 | 4.66 |

The rates are with 512 callers, and the waits with one. **The wait misses its target,** by a little for a whole transaction and by far for steps. The first crosses a Unix socket six times in a
row, and the second eighteen times, and each crossing seems to cost about 0.15 ms, in waking a thread. With other work keeping the machine at a load of 55 to 75, whole transactions had 0.41 to 0.48 of
the SDK's rate, and 1.2 to 1.5 ms more wait.

- **Four threads for each agent,** in place of 32, are kept. In single runs on the busy machine they gave 0.56 to 0.65 of the SDK's rate, against 0.37 to 0.47. Later runs there did not repeat so large a gain.
- **Starting the store's calls without blocking the SDK's worker, and yielding before each write,** seemed to gain nothing on the busy machine, and `32709ba` removed them. That was wrong. On the quiet one, three runs
  with both gave 32,100, 33,200 and 33,300 whole transactions a second, or 0.51, 0.50 and 0.54 of the SDK's rate. Three without gave 0.47 each. They are back, and the table has not been measured again with them.
- Larger writes, and leaving out the announcement, changed the rate by less than the noise.

**Commits.** The proxy is in `6599d81`, and the stream in `b125ebb`. The other options were only argued.

## What the agent does by itself under load

Once a service keeps answering that it is busy, the agent bounds its transactions under way there, and refuses the excess as busy within 20 ms. That does not apply to a service with shards.
While the service that keeps a key is unreachable, only a few transactions wait for it, and the rest get `unknown` at once.

New transactions may take half of the application's pool, and all of them three quarters, so that those under way can finish.
One fails as busy if it has waited half a second for that, or a second for a pool that others have drawn on. Under a lasting overload the excess fails within 20 ms.
The agent takes nothing on the library's word:
on a connection of its own, it must have seen the borrowed session in the two seconds before a loan, and sees the prepared transaction before it votes.

In Java 17 the library reads and writes the `SocketChannel` itself. The streams of `Channels` share a lock, so a read would hold up every write.
