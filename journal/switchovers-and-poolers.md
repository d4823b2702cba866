# Each use of a server needs a fresh finding, and outcomes go round a pooler

**The problem.** A planned switchover of PostgreSQL lost 11 to 19 confirmed bookings in each run ([conn-21004](bugs/conn-21004-a-read-only-primary-went-on-voting.md)), and the pools denied confirmed writes by three routes.
The same mistake had been fixed twice, each time for one store and one way of switching over: a connection was checked as it was made, and trusted until it broke.
Separately, twenty waiters behind PgBouncer kept a commit out for good ([conn-21002](bugs/conn-21002-waiters-filled-the-pooler.md)).

## Which server may be used

No vote, confirmation or ordinary statement uses a server unless that very server was just found to be the store's, out of recovery, and not read-only. `hosts.FindServer` is the one query, and `sqlstore.Lease` shares its answer for 100 ms.

| who | takes |
| --- | --- |
| a write that waits for a standby, in either store or the outbox | a finding after the write, in the query that reads the standbys' goal |
| any other vote or confirmation, a handler's connection, and the Go pools | the lease |
| a batch of reservations | a finding in its own round trip and session |
| an ordinary statement through a pooler | the lease, and an entry in its own transaction |
| a library's pool | a statement from `hello`, once in 100 ms for each connection, and when the server reports a freeze |
| an ordinary statement that may have committed | the lease again afterwards ([fix-33101](bugs/fix-33101-a-freeze-lost-writes-in-progress.md)) |

The old primary is frozen before a standby is promoted. So a write that is followed by a finding of *writable* reached a standby before any promotion, and every lease ends before the new primary confirms anything, since a store waits 100 ms on a server that is new to it.

| option | why not |
| --- | --- |
| Read the setting on the handler's connection. | The store overrides it there as it connects, and no view shows the server's value behind that. |
| Read `reset_val` in `pg_settings`. | It builds every setting's row. A local `set_config` to NULL returns the same value. |
| Find on any connection for outcomes. | They may all be waiting for a standby, and ordinary reads would wait too. The finder has one of its own. |
| Ask only whether the server is writable. | The write may have gone to the old primary, and the question to the new one. So the names are compared. |
| Refuse to connect to a read-only server. | It can still release a part's locks. It is the last resort among the hosts. |

### An entry for an ordinary statement

A pooler's sessions can lead to two servers at once, so no check of a connection covers its next statement.

| option | round trips | why not |
| --- | --- | --- |
| `BEGIN` with the entry, the statement, and `COMMIT` | 3 | It triples the commonest statement's cost. |
| Send the entry with no `Sync`, which keeps the session. | 2 | The driver's description of a new statement gives the session back first. |
| A batch | 1 | Package `stdlib` makes its rows only from a single query. |
| Add the entry to the driver's bytes, and take its answers out. | 1 | Chosen. It is about fifty lines, in `pooler_plain.go`. |

A statement that cannot share a transaction, such as `VACUUM` or a `CALL` that commits, is only preceded by an entry, which may get another session.

## A direct route for outcomes

| option | why not |
| --- | --- |
| Bound the pool of `Store.DB`. | Other programs' waiters fill the pooler as well. |
| Keep one of the pooler's sessions in an open transaction. | The successor of a dead replica has none. |
| A second pool of the pooler's | Nothing shows that it is ours alone, and `PAUSE` and `server_login_retry` stop it too. |
| Ask the server for its address. | That sends the password to a host that nobody named, and needs a session just when there is none. |
| A second connection string, in an option or the environment | `OpenDB` takes no options of the store's, and one variable cannot serve two stores in a process. |
| Keywords such as `direct_port` in the one string | Chosen. Every program that passes a connection string has them. |

The price of that choice is that 0.2.0 does not take the keywords, so the string changes together with the program. `Open` waits three seconds for a session of the pooler's, and then goes on without comparing the routes, since each connection is checked anyway.

## What it costs

These are counts. No path has been timed against `aeb32630`.

| a part of two statements, with no standby | statements allowed before | statements now | round trips, unchanged |
| --- | --- | --- | --- |
| a handler, or steps | 9 | 9 | 4 |
| joined in one transaction | 12 | 12 | 5 |
| a handler through PgBouncer | 16 | 14 | 5 |
| joined through PgBouncer | 21 | 19 | 5 |
| reservations, alone in their batches | 2 | 4 | 2 |

Flushes are unchanged, and so is what MySQL sends. With a standby, the finding is three more columns in a query that each write already made.

The tests of costs leave the lease's renewals out, since those go by the clock: at most ten a second for each replica, and one or two while it is idle.

## Wrong guesses

- An error of our own that passed for pgx's `NotPreferredError` made the driver come back to a read-only host, and then refuse it, since its second test asserts the type. No store could then open on such a server. An existing test caught that.
- The first test of a pooler with sessions on two servers waited for ever for the old session. A failed entry closes its connection, and PgBouncer had then dropped that session.

## What stays

- Two writable primaries, if the old one is neither stopped nor frozen, or a role or a connection string turns the setting off.
- A part that a dead replica left on a read-only server is not listed until there is a writable one.
- A handler through a pooler gets any of a neighbour's settings that the entry does not make, and reservations stop for [a read-only one](bugs/conn-36001-a-neighbours-read-only-flag-stops-reservations.md).
- Direct waiters can still fill `max_connections`. The store keeps its connections open, but replaces each after an hour.
