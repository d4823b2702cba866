# A short path for plain parts in MySQL

## The problem

A joined part of two statements took 32 statements and 10.8 round trips, and joined calls had 0.19 of their floor. The targets were 12 statements, 6 round trips and 0.40. A prototype had reached 11.5, 6.3 and 0.39, but it left the guards out.
**With the guards a part takes 20 and 8.6, so the targets are missed.** MariaDB was left as it was.

## What changed

The store asks the same questions, as conditions within statements that it needs anyway. A condition that does not hold makes its statement overflow, which is an error in every `sql_mode`, and ends the batch. The long way then finds out why.

| change | statements saved |
| --- | --: |
| The opening's locks and checks are in the `SET` of the idle limit. They must have the answers that the session last had. | 3 |
| A plain statement with no `@` and no `get_lock` leaves nothing in the session. So the vote counts no named locks, and the commit reads no user variables. | 3 |
| The attach lock and the check of the first row are in the `INSERT` that notes the work's locks. | 2 |
| The last statements get no limit of their own on waits, unless some work may lock gaps. | 1 |
| The commit's check is in the `SET` that lifts the idle limit. | 1 |
| A call's ticket is committed in the opening's batch, once the work's lock has been taken. | a round trip |

The order is unchanged: the fence row, then the floor and the count of migrations, then the prepare. A migration that gives a statement stored code to run is still found at the vote, and the part is tried again.

These are from `versus -rate x32 -census` on three cores, with the store's background work. So few callers reach each service that a vote shares its count of migrations with only about one other.

| a part | statements before | after | round trips before | after |
| --- | --: | --: | --: | --: |
| joined | 32.1 | 20.2 | 10.8 | 8.6 |
| steps | 28.4 | 17.9 | 8.7 | 8.6 |
| `Commit` | 17.6 | 15.2 | 6.9 | 6.6 |

These are three alternating runs of `versus -rate x32 mysql-joined`, on three cores of a busy machine whose speed drifted by a third. **The rates show no gain beyond that noise.** The last two columns divide by the CPU of the client and the acceptors, which is steadier. By those the server takes 12% less, and the services 6%. `Commit` showed no clear change.

| | bookings a second | the server's CPU | the services' CPU |
| --- | --- | --- | --- |
| before | 71, 88, 89 | 4.79, 4.77, 4.62 | 2.66, 2.69, 2.63 |
| after | 102, 86, 82 | 4.15, 4.05, 4.21 | 2.51, 2.45, 2.58 |

## Our wrong guess

We took the number of statements for the cost. The server's own account, by `events_statements_summary_by_digest`, says otherwise. A third fewer statements, before the ticket moved, saved only 7% of its CPU, since a trivial one costs 20 to 70 µs and a condition costs the same wherever it is. These are µs for a joined part, in one run of each on a slow and busy machine.

| | before | after |
| --- | --: | --: |
| the application's two statements | 320 | 350 |
| `XA PREPARE` and `XA COMMIT` | 370 | 400 |
| the fence row, and the three writes to `keelwright_work` | 510 | 680 |
| the ticket | 330 | 330 |
| the count of migrations, and its reading of the settings | 600 | 590 |
| all, with the copy, the other checks and background work | 4,500 | 4,200 |

So what is left is rows and the count of migrations, and each of those is a guard.

## What lost

| option | why |
| --- | --- |
| One upsert for both rows of `keelwright_work`, and a subquery in the fence row for the first row's check (`e1bbe348`). | It has one statement fewer. But those writes took 780 µs against 670, in a run that was a tenth slower throughout. So it gained nothing, since the subquery costs as much as a query of its own. |
| Count migrations on a timer. | The prototype gained a fifth by it. It is safe only if migrations run in a pause. |
| Write no copy. | It reopens [sql-16](bugs/sql-16-maintenance-and-a-held-part.md). |
| Let the work's own row stand for its ticket. | The row goes with a rollback or a crash, and the ticket could then run its handler again. |
| Take the fence row in the prepare's batch. | It saves a round trip. But the count of migrations must follow that row, or a restore that empties the table in between is missed. Only argued. |
| A savepoint in place of the first row. | It might save 200 µs. InnoDB learns of a savepoint only once it is in the transaction, which takes a statement more. Only argued. |
| Leave the idle limit on between parts. | The server would close the pool's spare connections, and count each as aborted. Only argued. |

`binlog_order_commits = OFF` tripled plain XA's rate in the prototype's runs. The crash and failover tests were [run with it later](xa-precedents.md#binlog_order_commits).
