# Round trips and flushes in the SQL stores

**Problem.** A part with one statement made four round trips to PostgreSQL, and eight to MariaDB. Each wakes a thread at both ends, and
[wake-ups are the cost](wake-ups.md). A profile of the lab on PostgreSQL is flat. Half of it is the servers, and the largest entries on both
sides are the scheduler's.

| round trips for a handler with one statement | before | now |
| --- | --: | --: |
| PostgreSQL, a part that commits | 4 | 3 |
| MariaDB, a part that commits | 8 | 4 |
| inspections for a vote of no, each with a flush in MariaDB | 2 | 1 |

**Flushes stay at two.** PostgreSQL flushes for `PREPARE TRANSACTION` and for `COMMIT PREPARED` whatever `synchronous_commit` says. Sending
several outcomes down one connection would save wake-ups, but each would wait for the flush of the one before, where separate sessions share it.

## PostgreSQL

The store's first statements now wait for the handler's first, and go with it. That has three consequences.

- The handler starts before the store knows whether the part is a repeat. With `ON CONFLICT DO NOTHING`, its statement would then run with no fence
  row, and so without the trigger that [stops a `COMMIT`](handler-commits.md). A batch that ended in one would be applied twice. So the insert now fails, and the server
  skips the rest.
- A handler can hang before we know its transaction's id, so eviction names a session by when it started.
- The driver forgets every prepared statement of a batch that fails, as one does in each conflict. The store prepares its own by name.

A handler that promised not to look at its last result could send that with `PREPARE TRANSACTION` too. From the profile we estimate a tenth of the
CPU. It was not built: such a handler could not say "sold out", and work of that shape is what `store/postgres/reserve` does far more cheaply.

## MariaDB

The driver's `multiStatements` would also let SQL that is injected into a handler's query run statements of its own. A compound statement
(`BEGIN NOT ATOMIC`) needs no such setting, and may contain XA statements. If the first one fails we cannot tell whether the transaction started. A rollback
by name might then reach another replica's held part, so the store closes the connection instead. MySQL has no such statement, and makes the old round trips.

## Rate

The aim was 1.3 times the rate of `42e4503` at a p99 of 25 ms, and it is **missed: we reach about 0.8 times**. These are single runs of 6 s with
`store = "postgres"`, eight services on a server each, and 5% loss. None had a failed booking. Each letter is a different idle 32-core machine.

| bookings a second | version | machine | p50, ms | p99, ms |
| --: | --- | --- | --: | --: |
| 2,000 | `42e4503` | A | 5.4 | 12 |
| 2,300 | now | A | 7.9 | 21 |
| 2,600 | now | A | 9.1 | 23 |
| 2,600 | `42e4503`, in the machine's first run, which is often slow | B | 17 | 108 |
| 2,600 | now | B | 11 | 35 |
| 3,200 | `42e4503` | B | 11 | 27 |
| 3,200 | now | B | 31 | 70 |
| 3,000 | just before `1693266` | C | 175 | 477 |
| 3,000 | three round trips | C | 48 | 191 |

So the shorter path helps, but something else since `42e4503` has cost more, and we have not found it. It is not the thrifty link: without that, machine B
had a p99 of 32 ms at 2,600. Each part has since gained a trigger, an advisory lock and four statements of settings, which guard against wrong answers. The lab has also
begun to read every server's costs each second. [A later entry](sql-rate.md) has what each costs, and shows that the old lab was tuned and the new one is not.

## Eight databases in one server

At 2,000 bookings a second on one server, two thirds failed, even with uniform keys. Row locks had nothing to do with it. We sampled `pg_stat_activity`, and
120 of about 135 busy sessions were waiting for `TwoPhaseState`. That is one lock for the whole server. Each prepare and each outcome takes it several times, and
under it searches the list of prepared transactions from the start. `pgbench` shows the same with no Keelwright, inserting one row, on an idle machine:

| transactions a second | 16 sessions | 32 | 64 | 128 | 256 |
| --- | --: | --: | --: | --: | --: |
| ordinary commits | | | | 60,000 | |
| prepared, and then committed | 10,700 | 16,600 | 22,200 | 18,000 | 12,700 |
| the same, beside 2,500 that stay prepared | | 7,700 | | | 6,200 |

Eight stores open 256 sessions, and 2,000 bookings are 10,000 parts, each heavier than pgbench's. Once the server falls behind, a booking's early parts stay prepared while
its last one queues. The list grew to 2,800, which halved the rate again, so the server never caught up. DTM's TCC makes only ordinary commits, and never takes that lock.

| `one_server = true`, uniform keys, 2,000 a second for 6 s | failed | most prepared at once |
| --- | --: | --: |
| before | 66% | 2,797 |
| three round trips | 66% | 2,480 |
| and `WithConnections(4)` in each store, in two runs | 14% and 0.4% | 832 and 81 |
| and the [new limit on work in flight](../docs/concepts/overload.md) | 3.8% | not sampled |

That is no collapse: in the last run every second committed at least 1,834, and the rest were refused. But 2,000 is all that this server can do, and
the median wait was 257 ms.

A store cannot see the others on its server, and 16 connections suit a store that has one to itself. So the default stays, [the guide](../docs/guides/postgresql.md#setting-up) says how to
share them out, and the lab follows it. A limit that adapts to the time of an outcome might do without that advice. But a slow disk looks the same, and needs
more sessions, not fewer.

**Commits.** PostgreSQL's shorter path is in `1693266`, and MariaDB's in `5cb66d9`. `multiStatements` and a limit that adapts were only argued.

## The counts at `a8d63392`

These are for a part of two plain statements in PostgreSQL, from its opening until it is applied. Each takes two flushes, which concurrent parts share. `go test ./store/postgres -run CostsNoMore -v` counts them.

| interface | round trips | statements |
| --- | --: | --: |
| a handler, or steps | 4 | 9 |
| a handler that queues | 3 | 9 |
| joined, in one database transaction | 5 | 12 |
| a handler, through PgBouncer | 5 | 16 |
| joined, through PgBouncer | 5 | 21 |

A part that is not plain takes three more statements, and an isolation level above READ COMMITTED three more round trips. A joined call adds two statements and a flush for its ticket. That takes a round trip of its own, on up to eight further connections, only if the call is not the try's first at its service, has a body of over 4 kB, or goes to a shard or through the agent.

In MySQL and MariaDB, a handler's part takes four round trips beside its own statements, and two flushes. Steps take five and three. A joined call takes one more of each, though in MySQL a first call's ticket needs no round trip.
A semi-synchronous standby adds several round trips. `go test ./store/mysql -run TwoStatementsCosts -v` counts them. Reading the catalog after a migration took 0.2 s for 5,000 tables.
