# Python: one wrapper, a handle, and the pool's own connection

## The problem

At `28b0bb78` the library guessed three things.

| it guessed | by | which gave |
| --- | --- | --- |
| where a request began | wrapping methods of uvicorn, Starlette, FastAPI, asyncio and uvloop, and reading the arguments on the stack | [join-29](bugs/join-29-in-front-of-the-libraries-middleware.md), whose fix caused three more bugs and was never complete |
| whose statement this was | a context variable, which follows whichever caller began a batch | the class of [lang-200](bugs/lang-200-prisma-merged-lookups.md) |
| what a pool's connections were like | a probe, and a trace of what `configure` sent | lang-34, lang-92, lang-101 and lang-106 |

Now the application says the first two, and [the agent borrows a real connection](lending-a-connection.md).

## The boundary

WSGI and ASGI are the only place where every framework's response can be held and given a header. So the middleware stays, but only carries the ticket and the receipts.
The part begins and ends in `@keelwright.joined`. Middleware has no handle, so it is outside wherever it stands, and there is nothing left to detect.

| option | verdict |
| --- | --- |
| A `with` block in the handler | It fits just as well in middleware or in a FastAPI dependency, where an exception may already have become a response. Not built. |
| A decorator that finds its request in a context variable | It needs no argument. But that is routing by context: a queue that ran one request's handler in another's context would put its work in the wrong transaction. Not built. |
| A decorator that finds it in the request object | Chosen. The request is the parameter named `request`, or Flask's own proxy. |
| Sending `join` from the wrapper | Each "elsewhere" would pass all the middleware, and come back as an exception through the framework. The middleware sends it instead, and withholds the receipts if no wrapper ran. |
| Letting a raised `HTTPException` or `Decline` go on, if the status is below 500 | An error handler that turns a crash into a 400 looks the same. Any exception aborts. |

An ASGI response is now sent as soon as it is whole. Before, Starlette's background tasks held it back, and ran inside the transaction.

## Refusing what has no handle

The context variable is kept only to refuse. The agent's rule, that a handler must have used its transaction, catches a handler that writes only by some other way. It misses one that does both.

| option | verdict |
| --- | --- |
| A `connection_class` of ours for the pool, and listeners on the one engine (`e3d7d488`) | It patches nothing, but misses the connection that matters: one that the library was never given, as in [lang-201](bugs/lang-201-knex-on-its-own-connection.md). |
| Wrapping `wait` in psycopg's two classes, only to refuse (`03cd57d4`) | Chosen. It covers every pool and ORM on psycopg 3, and the pool needs no option. One listener on SQLAlchemy's `Engine` class covers its other drivers. |
| Go's rule: refuse any statement whose context does not say whose it is | Left out at first, since every job and pool's worker in the process would need `outside()`. A thread with no context then wrote outside, so it was [added for the lent pool](lost-context.md). |

## A handle that is a psycopg connection

All of a transaction's connections share one real one, on which only the agent may begin or end a transaction.

| option | verdict |
| --- | --- |
| A stand-in for libpq's connection, under psycopg's own classes | The C extension takes only its own type. Read, and not built. |
| psycopg's own connection on the shared socket, with a turn around `wait` | `wait` is not told the statement, and psycopg decides on `BEGIN` by the socket's status, which is always "in a transaction". Read, and not built. |
| A subclass whose cursors are real cursors of the borrowed connection | Chosen. Rows, adapters, factories and errors are psycopg's own. Everything else takes the connection's `lock` first, so refusing that refuses all that was not thought of. |

SQLAlchemy gets a shallow copy of the application's engine, with a pool that makes such connections. A `Connection` on the real engine would have reconnected outside the transaction after an error.
The logic is written once, as coroutines. With a blocking driver they never wait, so they need no loop.

`pipeline()` and `COPY TO` worked through the proxy, and are now refused. Each would hold the turn while the application's code ran.

## Several processes on one port

The work is in one process, so a second call must find it. The first test of Flask with SQLAlchemy failed there: gunicorn drops an application's `Connection: close`, and all 64 tries went down one connection.
The caller now closes. These are the tries for each of 320 calls, half of them second calls, over five applications:

| processes | clients | mean tries | most tries | runs with a call that gave up |
| --: | --: | --: | --: | --: |
| 2 | 8 | 1.3 to 1.7 | 29 | 0 of 5 |
| 4 | 8 | 1.7 to 2.6 | 33 | 0 of 5 |
| 4 | 1 | 1.0 to 2.2 | 64 | 1 of 5 |
| 8 | 8 | 3.3 to 4.4 | 64 | 1 of 5 |

The kernel does not choose evenly. Giving up is an abort, and a load balancer that hashes avoids the search.

## The cost, and a busy interpreter

The agent's SQL now passes through the application's process. This is a part of two statements, sent one at a time, without the C extension. The machine was busy, so trust the counts more than the times.

| library | messages from the agent | sleeps | CPU, ms |
| --- | --: | --: | --: |
| `28b0bb78` | 3 | 12 | 1.5 to 1.7 |
| a thread for each loan runs the agent's SQL (`e3d7d488`) | 17 | 57 | 4.4 |
| the thread that reads runs it, by `poll` (`bc6b44a3`) | 17 | 36 | 3.7 |
| the same, once the store needed five exchanges and not eight | 14 | 30 | 3.7 |

Every handover waits for the interpreter's lock, so the sleeps matter under load. With the reader running the SQL, the vote also needs no turn of an event loop.
These are runs of `TestAThreadedPythonApplicationKeepsUpOnSeveralCores`, with the cluster and the database on the same three cores, and the share of bookings that committed:

| application | bookings a second | `28b0bb78`, % | now, % |
| --- | --: | --: | --: |
| Flask's server, on one core | 400 | 98 | 100 |
| Flask's server, on three | 400 | 91 | 44, 61 |
| Flask's server, on three | 200 | 97, 97 | 74, 100 |
| gunicorn, with two processes | 400 | not run | 98 |
| uvicorn, with one | 400 | 91, 97 | 47, 75 |
| uvicorn, with one | 200 | 98, 99 | 100, 100 |

The first row was 38% with a thread for each loan, and 73% with the reader and eight exchanges. At 200 a second the application's whole CPU rose by about a fifth.
**So one process carries less than it did,** and [lang-12](bugs/lang-12-threaded-python-collapses.md) is still open for a single threaded one.

Waking each event loop once for each round of reading (`61fa404d`) committed 49% and 23% under uvicorn at 400, which is no gain. It was undone.
Not tried: naming the loan in the event that begins a scope, which would save one message of the 14.

The audit's `libraries-applications` overloads three shared cores, so it could not judge lateness. With the seed 569138525 it committed 823 transactions at `28b0bb78` and 105 now, in one run each.
A run at a fifth of its rate showed a fault: a loan that the agent had given up closed the connection that finally came, so a pool that was behind spent its time connecting. It now goes back unused.
Under overload many loans still end as broken, and each costs a new connection.

A thread that only computes does not stop the vote (`test_a_busy_interpreter_still_votes`). A caller whose own loop is blocked loses its locks with the lease, and commits nothing.
