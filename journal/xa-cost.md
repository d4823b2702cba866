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

The third row flatters the store. Plain XA cost MySQL 15 ms a booking, against MariaDB's 1.6, for [a reason that we found later](#mysqls-floor).

## A second round

At `b1bb3c70` `Commit` still cost 7 to 9 times the floor's CPU. The server's own log, over 2,380 parts, showed two things that the tests of one part had not.
There were still 1,824 counts of migrations after the first two changes below. And 42% of the parts had a roster too long for their names, and so took the third flush.

| change | commit | what it gains by itself |
| --- | --- | --- |
| A busy store keeps its clearances up to 20 ms apart, so that votes share them. | `1e888e08` | Little at first, since votes with and without copies took separate rounds. With the third change, there is a count for every 3 parts, where there was one for 1.3. |
| A part that begins in a busy store asks nothing about the server. | `e1823c8a` | 20.0 ms a booking before, and 14.9 to 19.0 after |
| A long roster is abbreviated, with two bytes for a service. The longest gap rose from 10 ms with it. | `c79e30bd` | 19.0 ms before, and 9.8 after, in adjacent runs. A flush and two rows for 42% of parts. |
| Five settings are read after a vote or an outcome, and not fourteen. A statement's words are read once. | `1497d6fc` | 120 µs of the server's 750 for a part, by itself. Within the noise in a booking: 9.7 to 13.2 ms. |

Those are runs of `versus -rate x16 -items 30000 maria-commit` on four cores of a busy machine, whose speed drifted by a third.

These are three alternating runs of each commit on eight cores, with one second at each rate. Four such trials shared a machine and its disk, and its host took away 8 to 40% of the CPU, so held rates mean little.

| | CPU ms a booking at `b1bb3c70` | at `d1952f03` | its floor's then | held a second, before | after | its floor's then |
| --- | --- | --- | --- | --- | --- | --- |
| `maria-commit` | 22, 33, 31 | 18, 22, 23 | 3.4, 3.6, 4.4 | 260, 34, 116 | 243, 146, 195 | 1,989, 1,700, 2,051 |
| `mysql-commit` | 23, 36, 36 | 26, 25, 28 | 8.5, 8.2, 9.3 | 185, none, 61 | 182, 139, 149 | 197, 297, 213 |
| `maria-joined` | 35, 53, 47 | 36, 42, 46 | 7.2, 7.2, 7.7 | 137, none, 50 | 72, 49, 49 | 519, 1,075, 1,019 |

**MariaDB misses both targets:** `Commit` has 0.09 to 0.12 of its floor, and joined calls 0.05 to 0.14. With 16 callers they have 0.18 to 0.29, and 0.25 to 0.31.
MySQL's `Commit` has 0.5 to 0.9, but two searches for its floor were cut short, and that floor waits for the disk. By CPU it has a third.
MySQL's joined calls had 0.21 with 16 callers, in one run on four cores.

### Why `Commit` is still far from 0.3 on MariaDB

That share allows 3.3 times the floor's CPU. On four cores the floor took 1.8 to 2.2 ms a booking, so 7 is allowed. In our best run the acceptors and the client took 1.0, the services 3.7 and the server 5.1.
So the server could have 2.3, or 460 µs for a part. A loop of a part's statements alone, without any count of migrations, cost it this:

| statements | the server's µs |
| --- | --: |
| plain XA | 267 |
| the store's, at `b1bb3c70` | 747 |
| with fewer settings, as now | 630 |
| as batches of single statements, which need `multiStatements` | 564 |
| with no floor, first row or digest either (unsafe) | 393 |

It cannot be met with the checks, unless the services become much cheaper. Two fifths of their time is system calls and waking threads.

### What lost

| option | why |
| --- | --- |
| Let a held part's metadata locks stand in for the count, for another part with the same statements. | A new child table with a cascade needs no lock on its parent. And we know of no cheap proof that the holder still had its locks. Only argued. |
| Read the user variables as rows, and hash them in Go (`1497d6fc`). | 2% of the server's time, and one more statement in MySQL. Taken back. |
| Keep contexts from the driver, which hands each to a goroutine. | 4% of a booking, and a statement could then not be cut off. |
| `SHOW STATUS LIKE` one name. | 307 µs against 432, and it would take several. |

### MySQL's floor

A profile put 31% of the floor's CPU in three loops of InnoDB's redo log, which spin. With `innodb_log_writer_threads = OFF` it fell from 17 ms a booking to 8 or 9, so the harness now sets that for the floor and the store alike.
Its rate is still low, with cores idle, probably because its binary log is synced for one group of commits at a time. MariaDB has none by default.

## Why work keeps its third flush

Work is named before its transaction has an id, and XA cannot rename it. So a row must say which part it is. Any table that the work writes can be shut to readers by an `OPTIMIZE TABLE` that waits for that very work
([sql-16](bugs/sql-16-maintenance-and-a-held-part.md)). So one such row must be committed apart from it, and neither server lets one session commit without a flush.

| option | why not |
| --- | --- |
| Write the copy only once a part has been held for a while. | If the replica dies first, and both tables are then optimized, the part and the maintenance wait for each other. The audit optimizes all the tables at once. |
| Send the copy beside `XA PREPARE`, to share a flush. | A crash could keep the part and lose the copy. |
| Keep the copies in a table that is not InnoDB. | `Open` forbids those, and a crash could lose them. |

A busy store's votes share that flush: there was one for every two parts, at 90 parts a second.

## What adds to a part's cost

- A handler's part takes a third flush if its transaction has more than about 20 services, or one that is new to the replica.
- In a busy store a vote waits up to 20 ms, to share its checks and any third flush with others. That stops while votes come one at a time, as for one hot row.
- Stored code, or a statement other than a plain query or write, adds a round trip to a handler's part. A server with a full-text or versioned table adds one to every part.
- A semi-synchronous standby adds several to each vote and outcome.
