# Lending the agent a connection

## The problem

Until `28b0bb78` a library's driver connected to the agent, which looked like a PostgreSQL server and ran the statements on a connection of its own.
So it had to copy the pool's session onto that connection: its role, its settings, and what a reset goes back to. PostgreSQL cannot list custom settings,
so a probe guessed their names from the database's code, and the proxy searched that code for resets. Neither can be complete.
Judged by their titles, 27 bug files came from copying, and these were still open:

| bug | what it got wrong |
| --- | --- |
| lang-34, lang-92 | A reset in a routine gave the agent's setting. |
| lang-101 | A pool for a copy of the server wrote to the agent's. |
| lang-105, lang-106 | A custom setting was missing, or empty where it should be null. |
| lang-112 | The probe waited for locks, and then missed a name. |
| lang-125 | Closing a client raced with the other clients' statements. |

## Options

1. **Keep the proxy, and add a case for each bug.** That was done for a round, and each fix had a next counter-example.
2. **Let each library keep the records itself.** Savepoints, guards, claims and recovery would then exist four times. [agent-libraries.md](agent-libraries.md) rejects that.
3. **Lend the agent one of the pool's connections.** The application's driver talks straight to the server. The agent gives each statement its turn, and hands the library the SQL
   that begins, marks and prepares the work. The session is the pool's own, so there is nothing to copy. Chosen.

The agent believes only its own connection. It must see the borrowed session's lock before any statement runs, which refuses a pool for a copy or a standby, and the prepared transaction before it votes.

## When to borrow

The prototype, `56fa203d`, began the work on the agent's connection, and moved it at the first statement, which named a pool. That allowed several pools in a process. But every part began twice, and between
the two it dropped the lock by which other replicas know where the work is. Its claims also had to be made again.

Now a library has one pool, and the agent borrows when the work begins. A program with two pools uses `SET LOCAL ROLE`, or a second connection to the agent. A pool cannot choose its connection by
the caller's thread, but it never could for a transaction's second call. Work that has no library, as when a service only keeps a key, stays on the agent's connection.

## Several processes behind one agent

The work now lives in one process. A step goes to that process. A joined call that reaches another is refused as `elsewhere`, like one that reaches another replica, and its caller sends it again.
The check is inside `Service.Join`, where a refused call is withdrawn and its ticket stays good. A check before that would race with a concurrent first call, and one after it would have used the ticket up.
gunicorn drops the refusal's `Connection: close`, so all 64 tries reached the same worker. Callers now close the connection themselves.

## A paused application

The rollback and the vote both need the application to answer. The agent waits 150 ms for a rollback, and for a vote until 150 ms after the lease. Then the store has the server end the session.
A process that blocks its event loop for longer therefore loses a connection when a transaction aborts.

The first version ended every loan with the lease. A handler of `commit` has no lease, only the deadline for its vote, so one that hung was reported as a conflict and tried again until its client's 20 s had passed.
The conformance suite caught that.

## A pool that is full

The agent cannot see how large the application's pool is, so it keeps no room for transactions that are under way, as the Go store does. At first a transaction waited out its lease for a connection, and was then tried again
as a conflict. It now fails as busy after a second, if the library has other connections on loan. With none, the pool may only be slow to open its first, and the wait goes on.

## Which connection checks a loan

The check first used the pool that applies outcomes. While slow commits held all of that, no work could begin, and `TestTheLeaseEndsAStatementWhileCommitsAreSlow` hung.
It now uses the pool for new work, which an agent otherwise leaves idle.

## Two rules that moved into the agent

- A scope fails if it ends with a database transaction open. A joined request used to be rolled back in silence, for frameworks that rely on that. But middleware is now outside the part, so a commit in a framework's hook would be lost.
- A scope fails if the agent has refused one of its statements, even if the application ignores the error. Errors of the server are the application's to handle.

## Cost

A joined call of two statements, with the reference library on PostgreSQL 15. A relay counted the pool's and the agent's connections together, and the figures are those of the cheapest quarter of 100 parts.
The server counted flushes. The libraries' probes came on top of the first two rows. `keelwright conform library --only '^cost'` holds each library to those rows, with no mention of the catalog. Nothing was timed.

| version | part | statements | round trips | flushes | mentions of catalog tables |
| --- | --- | --: | --: | --: | --: |
| `28b0bb78` | one database transaction | 57 | 10 | 3.0 | 50 |
| `28b0bb78` | separate statements | 57 | 10 | 3.0 | 50 |
| the prototype's store, borrowing at the start | one database transaction | 45 | 13 | 2.1 | 5 |
| the prototype's store, borrowing at the start | separate statements | 47 | 13 | 3.0 | 5 |
| the store of `4ea645d2` | one database transaction | 30 | 10 | 2.1 | 0 |
| the store of `4ea645d2` | separate statements | 32 | 10 | 2.0 | 0 |

Each round trip on a loan also crosses the agent's socket, and each of the application's statements crosses it twice. Under the proxy each statement crossed loopback once.

The first count of the catalog's mentions was 0 for the prototype, because the private server logged nothing. The case now also wants to find the store's own reads as it opens.

## Headroom, added after the audit

The first version kept no headroom in a lent pool, since the agent could not see its size. The audit's scenarios with libraries then committed 4 to 6% of their bookings, and did not recover:
each pool was full of work that waited for another. Now `hello` gives the size, and loans pass the same `Headroom` as a store's own connections (928b3838).
The agent's `--connections` would not have done, since its default of 32 is above that of every common pool. JDBC has no way to ask, so in Java the size is an argument.

## Cutting the cost

[An overload](overload-through-the-agent.md) changed the wait for a rollback to a second. `verify/versus` then showed `Commit` in Node at 0.11 of Go's rate, with two thirds of its CPU in the server.
These are the counts for two statements in one database transaction. The store's own cuts are among them: the first savepoint goes with the opening, and the commit and the fence with the prepare.

| | before | after |
| --- | --: | --: |
| messages to Python or Java, for a payload | 14 | 8 |
| statements | 30 | 24 |
| round trips to the server | 10 | 6 |

The six are the opening, the two statements, the prepare, the agent's look for that, and the commit. Separate statements take a seventh, between them.

| change | saves, for that part |
| --- | --- |
| A scope is told its loan as it begins. | one exchange with the library |
| A final run that succeeds gets no reply. | a wait for the agent after each statement |
| The store's statements stay prepared, by `PREPARE` and `EXECUTE`. | parsing and planning the vote |
| A session is looked for once in two seconds. | a round trip that copies the server's table of sessions |
| The vote looks only for its prepared transaction. | three statements of an inspection |

They were timed only together, by `go run ./verify/versus -rate x16 -log-size 0`, once each on eight cores of a busy machine. Go's joined calls became faster between the two runs.
**The target of 0.7 of Go's rate is missed.** Node's handler of payloads had separate statements before, and one database transaction after.

| | share of Go's rate, before | after | CPU a booking before, ms | after, ms | Go's after, ms |
| --- | --: | --: | --: | --: | --: |
| `node-commit` | 0.11 | 0.12 | 99 | 75 | 8.8 |
| `python-commit` | 0.09 | 0.10 | 116 | 92 | 8.8 |
| `java-commit` | | 0.12 | | 67 | 8.8 |
| `node-joined` | 0.64 | 0.43 | 119 | 85 | 37 |
| `python-joined` | 0.55 | 0.56 | 148 | 80 | 37 |
| `java-joined` | | 0.56 | | 79 | 37 |

A payload still takes the path of a joined call, which reads the server's table of locks twice. Leaving out the first reading, unsafely, gave `node-commit` 0.15 and 70 ms.

## A second cut

A profile of `node-commit` gave 11 ms for a part, where Go's takes 2.2: 5.7 in the server, 2.0 in the agent, 2.5 in Node and 0.6 elsewhere. At least a third of the server's went on its table of locks.

| change | what it saves |
| --- | --- |
| A session that has been lent before begins from prepared statements, and reads neither the table of locks nor the list of statements. | The opening takes the server 0.5 ms, and not 2.0, by its own account in the audit. |
| A library does not wait for a scope's first `BEGIN`, or for a `COMMIT` that can have nothing to say. | Two of a payload's eight messages, and two waits. Not timed by itself. |
| The connection goes back before the agent looks for the prepared part. | One round trip of the pool's time. Not timed. |

The agent does not know which session it will get, so it expects an old one only after eight in a row. The table of locks was read so that the store would not release a lock that the application had left.
Now it releases none unless it has counted them, which it does before a statement that seems to use any. The first version forgot the lock that the store itself takes for some votes, and left that on the connection. The audit showed it, as refusals.

These are three alternating runs with 16 callers, on eight cores of [a noisy machine](xa-cost.md#a-second-round). Python and Java were not measured again.

| | the server's ms a booking at `b1bb3c70` | at `d1952f03` | all, before | after | share of Go's rate, after |
| --- | --- | --- | --- | --- | --- |
| `node-commit` | 30, 98, 38 | 21, 22, 27 | 55, 159, 71 | 49, 55, 62 | 0.20, 0.16, 0.15 |
| `node-joined` | 40, 44, 44 | 20, 21, 18 | 87, 94, 95 | 64, 70, 62 | |

**The target of 0.7 is missed.** For `Commit` it allows 3.1 ms for a part, and the agent and Node alone take more. What is left to try:

- **No reading of the table of locks at a payload's vote.** Go's handler has none. But a lock for the session would then be neither refused nor released, so it was not done.
- **Statements that wait for no turn.** We estimate 0.45 of Go's rate with that and the above. Each library would have to keep a statement from overtaking a rollback.
- **One thread for an agent that is not busy.** `GOMAXPROCS=1` saved a sixth of the agent's CPU, which is 3% of the whole.

### A profile of Python

This is one run of `versus -log-size 0 -items 20000 -rate x16 -warmup 3s -duration 6s python-commit`, under `perf`, on four cores of a busy machine. Nothing was changed after it.
A booking took 55 ms of CPU: 23 in the server, 16 in Python, 12 in the agents and 3 in the acceptors. The table of locks was 10% of all the samples, and the table of sessions 4%.
The harness allows 3,000 connections, which makes both dearer than on most servers. The kernel was 22%, and the rest was flat. So no one cut would come near the target.
