# The cost of a part in MariaDB and MySQL

## The problem

A part of two statements took 8 round trips in a handler, 11 in steps and 13 joined, and three flushes. It read the server's status three times, at 0.3 ms each when warm.
The targets were n + 5 round trips, two flushes, 0.3 of plain XA's rate for `Commit`, 0.2 of plain HTTP's for joined calls, and twice the floor's CPU.
**The round trips were met, and the flushes for handlers. The rates and the CPU were missed.**

## What changed

Counts are the same on both servers, and beside 2,000 more tables.

| change | what it saves by itself |
| --- | --- |
| Work begins in one batch, and its fence and checks are another. | 2 round trips |
| The count of migrations, the floor and the copy are one round trip on another connection, which concurrent votes share. | 2 round trips. Under load, also a part of that trip and its flush. |
| A roster that fits goes in the part's name, so there is no copy, and no row in `keelwright_work`. | 1 flush and 2 rows, for a handler |
| The first savepoint is set as work begins, and the last is never released. | 2 round trips, for a joined transaction |
| A transaction of plain statements that reach no stored code does not read its session's counters. | 1 reading of the status |
| A transaction that begins beside another does not count migrations until its vote. | 1 reading of the status, under load |
| `SHOW STATUS` takes the place of `information_schema`. | 263 µs against 347 for a reading, with 120 sessions |

| two statements | round trips before | now | flushes before | now |
| --- | --: | --: | --: | --: |
| handler | 8 | 6 | 3 | 2 |
| steps | 11 | 7 | 3 | 3 |
| joined | 13 | 7 | 3 | 3 |

A name with a roster has a new format. A replica of `28b0bb78` finds such a part busy, and gives no answer about it, so only a newer replica finishes it.

## CPU

These are three alternating runs of `versus -rate x16 -warmup 1s maria-commit`, on three cores of a machine whose load was 40 to 70. Its speed drifted by a third.
So the last column divides the server's CPU by that of all the other processes, which is steadier. The changes above landed together, and were not timed apart.

| | bookings a second | the server's ms a booking | over the rest |
| --- | --- | --- | --- |
| before | 96, 101, 132 | 14.8 to 18.6 | 2.09 to 2.20 |
| now | 149, 190, 192 | 8.7 to 11.2 | 1.54 to 1.62 |
| and no count at the start even beside a part that is only held (`dc056169`) | 143, 150, 188 | 8.9 to 12.4 | 1.53 to 1.63 |
| and fewer settings to parse (`d8ed72f3`) | 150, 163, 164 | 10.2 to 10.5 | 1.57 to 1.61 |
| and no digest of user variables (unsafe) | 152, 156, 160 | 10.3 to 11.1 | 1.52 to 1.65 |
| and a locking read of the first row, which needs no snapshot | 176, 190, 196 | 8.6 to 9.2 | 1.49 to 1.56 |
| and no count of migrations at all (unsafe) | 180, 207, 214 | 6.5 to 8.1 | 1.06 to 1.22 |

A profile of the server put 21% in the status and 20% in the parser, so we expected more of the third and fourth rows. They were taken back, and the later ones were only tried.
The digest must stay in any case, since MariaDB lets a column's default assign a user variable.

One run of each beside its floor, at `31f62bcf` on the same three cores:

| | held a second | share of the floor | target | CPU ms a booking | times the floor's |
| --- | --: | --: | --: | --: | --: |
| `maria-commit` | 58 | 0.06 | 0.3 | 21.3 | 13.4 |
| `maria-joined` | 44 | 0.07 | 0.2 | 22.7 | 5.8 |
| `mysql-commit` | 39 | 0.27 | 0.3 | 19.6 | 1.3 |
| `mysql-joined` | 21 | 0.06 | 0.2 | 38.8 | 6.3 |

The third row flatters the store. Plain XA cost MySQL 15 ms a booking, against MariaDB's 1.6, and we did not find out why.

**What is left.** The count of migrations is a third of the server's time. It is shared only among the votes of one store, and at 100 parts a second few coincide. Without it a booking would still cost seven times plain XA's CPU on MariaDB,
since the services alone cost nearly three times. One idea is untried: a held part's metadata locks show that no migration has reached its statements' tables, so the next part with the same statements could skip the count.

## Why work keeps its third flush

Work is named before its transaction has an id, and XA cannot rename it. So a row must say which part it is. Any table that the work writes can be shut to readers by an `OPTIMIZE TABLE` that waits for that very work
([sql-16](bugs/sql-16-maintenance-and-a-held-part.md)). So one such row must be committed apart from it, and neither server lets one session commit without a flush.

| option | why not |
| --- | --- |
| Write the copy only once a part has been held for a while. | If the replica dies first, and both tables are then optimized, the part and the maintenance wait for each other. The audit optimizes all the tables at once. |
| Send the copy beside `XA PREPARE`, to share a flush. | A crash could keep the part and lose the copy. |
| Keep the copies in a table that is not InnoDB. | `Open` forbids those, and a crash could lose them. |
