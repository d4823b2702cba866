# A held part stands for another's count of migrations

## The problem

On MySQL, `Commit` had about 0.4 of its floor and joined calls 0.2, against targets of 0.55 and 0.40. [The last attempt](xa-short-path.md) removed statements and gained no rate, so this one began with the server's own account of its CPU.
**`Commit` gained about a tenth. Joined calls gained little, and both targets are missed.**

These are the server's µs for a part, from `events_statements_summary_by_digest`, under `versus -rate x32` on four cores of a busy machine. The machine's speed drifted between runs, so compare each column with its first row.

| | `Commit` before | after | joined before | after |
| --- | --: | --: | --: | --: |
| the application's two statements | 385 | 377 | 284 | 476 |
| `XA PREPARE` and `XA COMMIT` | 554 | 526 | 429 | 610 |
| the count of migrations, with its reading of the settings | 524 | 231 | 423 | 330 |
| the fence row | 175 | 183 | 150 | 245 |
| the rows of `keelwright_work`, and the check of the first row | 404 | 318 | 436 | 706 |
| the opening's locks and checks, and the floor | 268 | 272 | 245 | 546 |
| the settings after the vote and the outcome | 231 | 206 | 199 | 297 |
| the ticket | | | 306 | 477 |
| the copy | | | 195 | 303 |
| the patrol for stalled sessions | 105 | 26 | 75 | 43 |
| all, with inspections and other background work | 3,357 | 2,629 | 3,337 | 5,158 |
| all, over the first row | 8.7 | 7.0 | 11.8 | 10.8 |

No item is over a sixth. The services' profile is as flat: a fifth is system calls, a fifth is the scheduler, and none of the store's own functions has 3%. The joined column was taken while the floor was read through a subquery, which is now a plain query.

## The count

`SHOW GLOBAL STATUS` adds up every counter of every session, and took a millisecond with 400 of them. A prototype counted on a timer, which misses a migration between two counts.

But MySQL keeps a prepared transaction's metadata locks, even once its connection has gone. A migration of a table, of its triggers, or of a foreign key to it waits for those. So if a part that was cleared is still held, and ran the same plain statements as a new one, their tables cannot have changed. We call it a precedent (`store/mysql/precedent.go`).

| what could go wrong | the rule |
| --- | --- |
| A statement failed before it reached its tables, or a rollback to a savepoint released their locks. | Such a part is no precedent, and has none. |
| The held part has just been finished. | This replica takes it off its list before it sends the outcome. Another waits until its connection has been gone for 100 ms, so a precedent lasts for that long after its prepare was sent. |
| The fence or the floors have been restored. | Both parts have those tables' locks. Work whose reads lock cannot read the floor itself, so it always counts. A key's claim is one of the statements. |
| Something has changed that no lock covers, such as a grant, another table or the redo log's switch. | A chain of precedents ends 250 ms after its count. The settings that a vote rests on are still read after each prepare. |
| Only `keelwright_claim` has been restored, and a used ticket comes again. | It is noticed up to 250 ms later than before. Noticing never brought the tickets back. |

Under load, about one vote in six still counts, where one in two or three did. A test shows on 8.0, 8.4 and 9.6 that the migrations do wait. MariaDB lets a new table refer to a locked one, so it has no precedents.

## Smaller changes

- A handler's check of its first row is a subquery in the row that notes its locks.
- The patrol looks only when a session could have reached its limit, which is every 2.5 s and not twice a second.
- `Held` looks for a mislaid part once after a floor has risen, and not every time.
- A batch with no query is not sent as one, which spares a goroutine.

These were not timed apart.

## Results

These are bookings a second from `versus -rate x32 -warmup 1500ms`, in three alternating runs on eight cores of a quiet machine. Both sides had `binlog_order_commits = OFF`. The later side connected as the guide's user, and the earlier as root. The floor had 889 to 1,086, with a median of 1,008.

| | runs | median's share of the floor | CPU, ms a booking |
| --- | --- | --: | --: |
| `Commit` before | 428, 416, 380 | 0.41 | 17.4 |
| after | 503, 459, 449 | 0.46 | 16.0 |
| joined before | 190, 210, 202 | 0.20 | 34.1 |
| after | 204, 208, 231 | 0.21 | 32.0 |
| and with no pace between rounds (`42b59c5c`) | 208, 208, 236 | 0.21 | 33.2 |
| and with no count or copy, and no ticket in the opening (unsafe, the same commit) | 275, 286, 308 | 0.28 | 24.6 |

In the last row the ticket was still written, on a connection of its own. So even without the count and the third flush, joined calls would be far from 0.40.

With a precedent, a handler's part of two statements takes 12 statements and 5 round trips, and a step 16 and 7. A joined call adds its ticket and a savepoint. The target for that was 12 and 6.

## What lost

| option | why |
| --- | --- |
| No pace, now that few rounds count. | It changed nothing. |
| The note of a handler's locks in its fence row. | A replica of `3970b333` looks only in `keelwright_work`, and would give a row away after a restart. Only argued. |
| Work's first row as that note, so that it is never renamed. | The check of the first row then needs a query, which costs half of what is saved, and the rows need pruning of their own. Only argued. |
| Read the floor inside another statement. | Outside a `SELECT`, InnoDB takes a shared lock even at READ COMMITTED, and a held part would block `Forget`. Only argued. |
| Write the copy first, and the fence row with the prepare. | It saves a round trip, but the precedent must still hold when that row is written. Only argued. |
| The work's row as its ticket, and no copy. | They reopen [limit-15](bugs/limit-15-a-used-ticket-at-another-replica.md) and [sql-16](bugs/sql-16-maintenance-and-a-held-part.md), and we found no replacement. |

## `binlog_order_commits`

With its default, one thread commits each group in turn, and a prototype's server stopped at about 2,200 XA transactions a second. The store's tests now have it off, including those that crash and fail over, so the guide recommends that. The audit keeps the default, so both are tested.

We also ran four of the audit's scenarios once with it off, at 200 transactions a second. None had a wrong answer. `mysql-crashes` and `mysql-joined-locks` passed. `mysql-replicas` had two late answers, and `mysql-failover` refused work as busy, while two scenarios shared four cores and the servers' threads queued for them for 6 to 16 s a second.
With the same seeds and the four cores to itself, each passed, both before and after these changes.
