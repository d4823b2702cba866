# Joining through the application's own calls

**Problem.** We tried Keelwright as a new user would, on three ordinary services with GORM and `database/sql`. It took 273 lines of glue around
101 lines of service, including a SQL driver. `Run` gives work a name, a lease and receipts. This entry is about carrying those through code that knows nothing of them.

Only the chosen option was built in each table below. The others were argued, and have no figures.

## Who may join

| option | verdict |
| --- | --- |
| The work's random name in a header | Whoever finds it in a log can add a call. The receipts then do not match, so they have aborted the transaction. |
| One token for the transaction, signed by the client | It proves who the client is, and can still be replayed at any service. |
| Mutual TLS with our credentials | Load balancers and meshes end TLS, and users have their own. |
| A ticket for each call, signed by its sender and chained to the client's | Chosen. It names the service and the request, and has a nonce. |

A ticket from a client is 663 bytes, and signing and checking one took 87 µs in all (`BenchmarkSignAndCheck`, one run on a busy machine).
The price is that a caller names the service behind each of its clients. A ticket does not cover the body: two builds of a gRPC
message need not encode it alike, and covering it in HTTP alone would give the two protocols different promises.

A bad ticket is refused, and not ignored. Its sender may be a real caller with a wrong clock, whose call would otherwise commit by itself.

## A second call at another replica

A nonce stops a replay only at the replica that has seen it, and a real second call would wait there for the first one's locks. Replicas share a
database, so one lock on the work's name in that database answers both at once: the wrong replica runs nothing.

| option | verdict |
| --- | --- |
| Fail the transaction | With two replicas, half of all transactions with two calls would fail. |
| Forward the call, or send it to an address in the receipt | Each replica would need an address of its own that others can reach, and a way round the service's TLS and authentication. |
| Send it again through the load balancer | Chosen. It needs no setting, and a header is there for balancers that can hash. It costs as many tries as there are replicas, on average. |

We first let the wrong replica record such a call as failed work. The next try there was then told of a conflict, and an outsider's replay could have
aborted a transaction that way. A call whose work cannot begin is now withdrawn without a trace.

## Transactions as savepoints

Savepoints nest and transactions do not. If two of a handler's transactions overlapped in one connection, the rollback of one would undo the other, and
`SELECT … FOR UPDATE` would exclude nothing. So they take turns. With that wait taken out, the test of concurrent increments fails.
Code often reads through the pool while its own transaction is open, so a `SELECT` is let past.

In PostgreSQL a failed statement spoils its transaction, so each statement outside one of the handler's gets a savepoint, for one more round trip.
`SET LOCAL` outlives a savepoint, and would have left the next call with another tenant's settings, so a commit resets them. That in turn would have undone a plain `SET` without a word, so that is refused.

The fence row used to be written first, and its trigger kept a handler from committing. Now the id is not known at the start, so a placeholder row arms the trigger, and takes the
part's key when the work is prepared. MariaDB cannot rename an XA transaction at all. Work gets a random name there, and an uncommitted row says which part it became.
We did not use the work's own name: a replay can open that again, and a replica that was slow to finish the first could then commit the second.

## The outbox

The relay polls from the start of the table, since transactions commit in another order than they take their numbers in. Reading the database's log would be quicker,
but needs a different client and privileges for each database. In MariaDB a plain `DELETE … WHERE seq IN (…)` stalls behind the row of an undecided transaction,
so the relay's statement names its index.

## What it costs

`BenchmarkBookings` in examples/booking, 600 orders a run, in three alternating runs. Each order has two legs, over 64 sailings of which a few are much in demand.
The machine's 32 cores and its disk were overloaded by other work (load 57 to 148), so take only the ratios, and loosely.

| customers at once | version | median, ms | p99, ms | failed, % |
| --: | --- | --: | --: | --: |
| 1 | before | 12 to 15 | 19 to 32 | 0 |
| 1 | after | 24 to 32 | 36 to 58 | 0 |
| 16 | before | 21 to 56 | 52 to 150 | 0 |
| 16 | after | 37 to 141 | 271 to 729 | 0 to 1.2 |

"After" includes an idempotency key, and the wait until every service has applied its part. A booking takes about twice as long, and under contention its tail is five to thirteen times as long.
With 128 customers at once it is worse: 52% and 8% of orders failed in two runs (at a load of 180 to 290), where none did in one run before adoption. A failed order changes nothing, and can be sent again.

We guessed that voyages which lock their legs in opposite orders were the cause, and sorted the legs. In one run that did not help: 18% failed. What remains is that a sailing's row is now locked from its call
until the outcome, and that a waiter gives up after 50 ms where it used to queue. We have not shown that. [Hot rows](../docs/guides/stores.md#hot-rows) need the same care here as anywhere.

**How long to wait.** We later ran "after" with 128 customers and other limits on a wait, at a load of 65 to 140. A statement in MariaDB had not waited at all.
Now one that meets a lock is repeated once under `max_statement_time`, unless it is of a kind that the server would not have undone whole.

| wait in PostgreSQL, ms | in MariaDB, ms | failed in each run, % | orders a second, failed ones included |
| --: | --: | --- | --- |
| 50 | 0 (before) | 8, 23, 33 | 155 to 206 |
| 50 (**kept**) | 50 | 2, 2, 9, 21, 25, 26 | 166 to 229 |
| 10 | 10 | 72, 75 | 358 to 396 |
| 20 | 20 | 61, 63 | 311 to 338 |
| 80 | 50 | 1, 9, 11 | 115 to 187 |
| 50, and 50 more for each retry | 50 | 8, 15, 18 | 105 to 124 |
| 200 | 200 | 16, 21 | 119 to 136 |
| 900 | 900 | 58, 65 | 106 to 120 |

The runs differ too much to say more than that the best wait is near 50 to 80 ms, and that no wait cures it. Longer ones fail fewer orders at first, but
commit fewer a second, and by 200 ms the waiters have taken the pool and calls are refused. A row that many want needs lanes.

In six rounds of killing every acceptor, replica and database, 5,703 orders all agreed. With the key taken out of the desk, one round found 140 things wrong.

**Commits.** Tickets are in `60bcb04`, savepoints in `12dacaf`, the middleware in `3fd5d8c`, and the outbox in `70e46ca`. Of the limits on a wait, the one that was kept is in `80cde5f`.
