# Joined SQL runs on the real session, and the store asks the server

**Problem.** At `28b0bb78`, nineteen of the 26 open wrong answers were in how application code joins a transaction. In PostgreSQL they had two causes. The store *predicted* from SQL text, and from all of
the database's code, what the server would do. And the agent's proxy *copied* a pool's session onto a connection of its own. Each prediction and each copy had a next counter-example. Judged by their titles,
123 of 484 bug files came from these: 58 from predicting, 27 from copying, and 38 from sharing one session. It was dear too. With 2,000 unrelated partitions a scan of the catalog took 19 ms, twice in each call.

The root is that PostgreSQL can neither end a `SET LOCAL` before its transaction nor list custom settings. So every design must wipe the settings that it cannot name, or leave them.

## Options

| option | verdict |
| --- | --- |
| Wipe them with `RESET ALL`, as `28b0bb78` did | It also wipes a setting for the session, so all code had to be read to rule those out. That took 1,220 lines in `store/postgres` and 1,059 in `sqlwork`, and still left sql-142 and sql-172. |
| Plain XA: forbid commit and rollback, or prepare a branch for each | The examples commit and roll back, and later calls must see earlier writes. |
| Bare savepoints, with the contract "as in one `BEGIN` … `COMMIT`" | Fifteen more tests failed than with the next option. One sold a slot twice, through `pg_advisory_lock`, and one ran a call as an earlier tenant. |
| **Leave them, put back those that have names, and ask the server about the rest** | Chosen. Its first form is `56fa203d`. |

A setting that is left does what it would in one transaction. One that is wiped by mistake does what it would in no database.

## What the first form got wrong

| fault | change |
| --- | --- |
| It read a version of the catalog as each part began, and `pg_constraint` twice. | One reading serves for a second, and is renewed in the background. It takes 9 ms with 2,000 partitions on a busy machine, or 42 ms after a change. |
| Any work with two database transactions was checked after its prepare, at two round trips and a flush. By a slip, so were two steps. | Only work that has made or found a setting is. |
| A local setting whose name is built was left in silence. | A further database transaction is refused wherever the building shows. |
| Handlers still ran deferred triggers by `SET CONSTRAINTS`. | Every interface leaves them to `PREPARE TRANSACTION`. |
| Three checks, each with its own rule, covered hidden schemas, shared names and cascades. | One rule: leave the triggers to the vote, and allow no further database transaction. |
| A query beside a read-only transaction could catch the refusal of its write. | Read-only is a savepoint of its own, which ends for the query. If writes are still forbidden, the query waits its turn. |
| `SELECT 1; BEGIN` passed, and a step's settings reached a joined statement. | Each statement of a text is looked at, and steps are watched too. |
| A lent connection could commit what the pool had left open on it, or lose its advisory locks. | It is refused. |

**A wrong guess.** I first checked after the prepare only if some setting had been put back. A test showed a setting for the session under a local one with the old value, where nothing differs.
So any local setting that a text shows now asks for the check. That still missed a setting which is undone again: see [the search](search-joined-work.md). Reading the catalog through the pool for outcomes was wrong too: no work could begin while commits were slow.

## Deferred triggers at the vote (sql-364)

`SET CONSTRAINTS` makes whatever a trigger sets off immediate too, so only the end of the transaction runs a cascade in order. But the store ended waits for locks by a cancel, and
`PREPARE TRANSACTION` must never be cancelled: a trigger could catch that, and others may vote for a part once it is held.

| option | verdict |
| --- | --- |
| Run one name at a time, in rounds | Tried earlier. Triggers then run in the order of their names, and a debit passed its check. |
| Try `SET CONSTRAINTS` in a savepoint, and undo it if it wrote | Each part would scan the table of locks, and a foreign key's check counts as a write. |
| Check every part after its prepare | A third flush for every part. |
| **End the session instead of cancelling, and stop the driver's own cancel** | Chosen. Nothing catches that, and it is as safe as a crash. It also saves a handler's round trip. A conflict at the vote costs a connection. |

The part is then prepared with the application's role, so the store finishes it as that owner, in one more round trip. A trigger also has the last word on `synchronous_commit`. So
where there is a standby and a deferred trigger, the vote rests on an inspection.

**Reservations** share one commit, so nothing can run one part's trigger at its proper time, and they had always run at once. A part that writes such a table is now refused, which the server's locks show.
To make the trigger `INITIALLY IMMEDIATE` keeps exactly the old behaviour.

## A batch's time limit (sql-174)

A routine can catch `statement_timeout`, and only a clock showed that it had. The limit is now the end of the batch's session, by its sender, or by a replica that has waited for the store's lock.
The server's last error lists the calls that were running, so a comment in each custom statement still shows which part to blame.

Keeping the timer as a backstop would keep the bug. So the backstops are `client_connection_check_interval`, for a replica that has died, and `transaction_timeout` from version 17 on.
The first did nothing until the store closed the socket itself, since the driver keeps it for 15 s. What is left is a lone replica that freezes while the application's SQL hangs, before version 17. That costs time, and no answer.

## Writing back a counter

A trigger sees the old row and the new, so it cannot tell `free = free + 5` from `free = 12`.

| option | verdict |
| --- | --- |
| Refuse only while the row has a held part | The program would pass its first test. And a stale value also undoes takes that have committed. |
| Keep reservations in another column or table | The column would no longer show what can be sold, and the application's own sales could oversell. |
| A field of `Counter` that allows writes | The one job that restocks would open the column to every ORM's `save`. |
| **Refuse each change unless its transaction sets `keelwright.adjusting`** | Chosen. A save that leaves the value as it is passes. |

## What is left, and why

**A local setting that no text makes or names lasts until the vote.** To end it, the store needs its name or `RESET ALL`. The server lists no custom setting, and shows no call of `set_config`. `RESET ALL` would drop a
pool's own settings, which it cannot name either. To refuse it, the store would have to refuse every second database transaction that follows code in C or an `EXECUTE`, and must first read what each statement may reach, as it used to.
The result is what one transaction of that database gives.

**Code that is less than a second old** counts as unseen. A new deferred trigger runs at the vote, as in one transaction. If a setting was put back before that, [the try is repeated](search-joined-work.md#code-that-is-under-a-second-old).

**A `nextval` beside an open transaction** changes that one's `lastval`, as in one transaction. The server shows no trace of it.

## What a part of two statements costs

A relay counted statements and round trips over 200 parts, and the server counted flushes. The figures for `Run` include two round trips for `ReadYourWrites`. The machine was too busy for timings.

| interface | | statements | round trips | flushes |
| --- | --- | --: | --: | --: |
| a handler | `28b0bb78` | 15 | 5 | 2 |
| | now | 13 | 4 | 2 |
| a handler that queues | `28b0bb78` | 17 | 3 | 2 |
| | now | 13 | 3 | 2 |
| two steps | `28b0bb78` | 42 | 9 | 2 |
| | `56fa203d` | 46 | 11 | 3 |
| | now | 28 | 8 | 2 |
| joined, in one transaction | `28b0bb78` | 68 | 11 | 3 |
| | `56fa203d` | 46 | 11 | 2 |
| | now | 32 | 10 | 2 |
| joined, as separate statements | `28b0bb78` | 68 | 11 | 3 |
| | `56fa203d` | 53 | 13 | 3 |
| | now | 34 | 10 | 2 |
| joined, as two transactions that each set a tenant | `28b0bb78` | 78 | 15 | 3 |
| | now | 45 | 15 | 3 |
| a reservation, alone in its batches | both | 2 | 2 | 2 |

Plain two-phase commit takes 5 round trips and 2 flushes. Over 280 joined parts, six of the catalog's tables were scanned 8,500 times at `28b0bb78`, and about 120 now, as sessions began.

85 of 100 random programs commit, with the same rows as alone, on each of PostgreSQL 14, 15 and 18. The rest get an error. Three fuzz tests of what remains of the scanner found nothing in a few minutes.

## The exact rules for settings

A setting whose name no text spells cannot be found, so in Go a pool of one connection that
has run a statement outside is also refused if the statement, or any of the database's code, reads a setting by a built name.

No further database transaction may follow these:

- A change of a setting that no such text makes locally, or one in work that also makes any setting for the session. Give `set_config` a plain `true`.
- A name that is built, as in `set_config('app.' || key, …)`. Spell it out, or pass it whole as an argument.
- A local setting in work that may also have run code which the store cannot read. That is code with the word `EXECUTE`, as in many audit triggers, the work's own `CREATE` or `ALTER`, and a volatile routine in another
  language than SQL or PL/pgSQL, such as `uuid_generate_v4`. Behind an operator, a cast or a domain it counts for all statements.

The store reads the catalog twice a second while it has work, and before the vote of a part that has had a setting ended. If code that such a part has used has changed, `Run` tries again.

## The counts at d365d9fb

This is a part of two statements, from its start until it is applied. `go test ./store/postgres -run CostsNoMore -v` counts it.

| interface | statements | round trips | flushes, which concurrent parts share |
| --- | --: | --: | --: |
| a handler that queues | 11 | 3 | 2 |
| a handler | 11 | 4 | 2 |
| two steps | 12 | 4 | 2 |
| the same, once the service has called `DB` | 14 | 5 | 2 |
| joined, in one transaction | 16 | 5 | 2 |
| joined, as separate statements | 20 | 6 | 2 |

Each further database transaction in a joined call costs a round trip, and a reading of the server's whole table of locks. If the work also makes a setting, it takes a third flush.
Joined votes share those readings, and on a busy store wait up to 20 ms for the next. Once a transaction's services no longer fit in its part's name, steps and joined calls take two more round trips and a third flush.
