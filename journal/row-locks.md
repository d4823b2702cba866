# Waiting for a row in a SQL store

**Problem.** The PostgreSQL store let every statement wait 50 ms for a lock, and the MariaDB store let none wait at all. In
`scenarios/hot-rows.toml` the first was worse. Two bookings that want the same two rows deadlock across services, which no database sees.
For 50 ms they hold hot rows, so others queue, each holding its own rows elsewhere. PostgreSQL starts its time-out again whenever the row
changes hands. The waiters then take all 16 connections, and parts that want nothing hot wait too. At 700 bookings a second one run failed
a quarter of them from the first second on, before any fault.

The embedded store [allows one waiter for each key, by priority](lock-policy.md). A SQL store cannot copy that. It does not know
which row a statement waits for, or who has it. `pg_locks` would say, but reading it stops every other use of the server's lock table.

## What we tried

Each row is one run on an idle 32-core machine, of `hot-rows` cut down to 10 s: 700 a second with an acceptor killed, 4 s at 2,500, and
3 s at 700. The seeds differ. A second's p99 is ∞ when more than 1% failed.

| who waits | commits in each second of the burst | p99 before it, ms | failed in the 3 s after |
| --- | --- | --- | --- |
| *with every conflict retried* | | | |
| all, for 50 ms (before) | 1,882; 1,035; 376; 875 | ∞ | 599 |
| all, for 5 ms | 961; 446; 529; 819 | 21 to 39 | 130 |
| only the highest priority | 640; 707; 951; 896 | 28 to 37 | 38 |
| services asked in a fixed order | 2,092; 1,337; 1,022; 1,153 | 76 to 148 | 960 |
| a quarter as long for each waiter | 875; 394; 860; 826 | 14 to 22 | 30 |
| *with no retries while contention lasts* | | | |
| all, for 20 ms | 1,394; 1,562; 1,782; 1,801 | 11 to 15 | 1 |
| all, for 8 ms | 1,053; 1,842; 1,852; 1,766 | 15 to 22 | 18 |
| only the highest priority (`3f6f207`) | 1,316; 1,646; 1,728; 1,510 | 18 to 31 | 20 |
| services asked in a fixed order (`96bccd7`) | 1,695; 1,652; 1,711; 1,747 | 43 to 60 | 13 |
| half as long for each waiter (`a6a3a41`) | 1,127; 1,806; 1,914; 1,726 | 17 to 34 | 10 |
| half as long for each waiter of higher priority (**kept**) | 1,065; 1,982; 1,894; 1,839 | 15 to 34 | 0 |

**Retries mattered more than any rule for waiting.** We had guessed the opposite. A booking costs about 8 ms of CPU here, so 2,500 a second
take 20 cores, and the retry budget adds two fifths to that. The machine saturates, a row is held for 50 ms instead of 10, and two bookings in three
conflict. So the store counts conflicts, and votes `ErrContended` once more than one part in twelve has had one for 0.3 s. A throwaway
simulation showed why the bar must be that high: at about one in twenty, retries still save nearly every booking. It also showed that without retries
conflicts fall to about that level, so contention ends only below one in forty.

**A fixed order** cannot deadlock. But a booking takes five prepares in a row, and the first service's rows are held through all of them.

**Priority** (wait-die) cannot deadlock either. Since the holder is unknown, a part had to outrank everything in its replica, so few waited.

**Halving** needs neither the row nor its holder, and the more there is to fear from waiting, the less it allows. It does not prevent
a deadlock, but ends one within 20 ms. A fixed 20 ms did almost as well in these runs. It was not kept because it has no such feedback: in the
simulation, when flushes were slower, its waiters filled the pool again and its p99 was 1.5 s against 60 ms. The lower rows of the table are single
runs that differ by little, so only the step between its halves is certain.

We first counted every waiter. When a coordinator died the crowd then cut every wait to 1 ms, and eight tries could be over in about 70 ms. That is
the likely cause of the two failures below, in a second whose p99 was 72 ms. So waiters of lower priority no longer count, and a retry waits in full.

These lost in the simulation, and were not built:

| | why |
| --- | --- |
| a wait in proportion to how long rows are usually held | Waiting lengthens that time, so at twice the median it ran away just as 50 ms did. |
| a longer wait for each retry | It gained nothing, and slowed the burst. |

These were built as experiments, and made no difference that we could measure: fewer connections, serving the queue for a connection by
priority, and leaving that queue after 5 or 20 ms.

## MariaDB

Its lock wait is in whole seconds. `max_statement_time` is finer, but would also end a statement that is merely slow. Repeating only the statement
that met a lock is wrong for a procedure, whose earlier writes would be made twice. So the first run of the handler waits for nothing, and after a
conflict the part is rolled back and run again under that limit. Then it has nothing to lose by it.

## Results

These are three runs each on an idle 32-core machine, with fresh seeds and no violation. They were made while every waiter still counted. The
version that was kept has had only the one short run above on an idle machine, in which one booking failed as the acceptor came back.

| | aim | run 1 | run 2 | run 3 |
| --- | --: | --: | --: | --: |
| `hot-rows`, outside the burst and the second after it: failed | 0.1% | 0 | 0 | 0 |
| the same: the worst second's p99, ms | 50 | 19 | 22 | 21 |
| commits in the burst's first second | 1,800 | **940** | **1,204** | **986** |
| in the worst of its other seven | 1,800 | **1,594** | **1,666** | **1,513** |
| in the best of them | | 1,752 | 1,864 | 1,804 |
| 1,000 a second for 7 s, with two coordinators killed in turn: failed | 0 | **2** | 0 | **134** |

**The burst is missed.** A row is held for about 10 ms there, which is three flushes in a row on a disk that eight servers share, and the hottest is wanted
every 8 ms. The first second also has the 0.3 s of retries. Reacting in 0.12 s, with all connections opened beforehand, gave 1,357 in one run.

**So is the last row.** The 134 were all conflicts, and arrived in the second before the first kill. We did not find the cause. A slow start that was
taken for contention would fit. Requiring 160 conflicts a second before contention begins made no difference on a busy machine, and was not kept.

## A second look at the burst

**What the rows allow.** A throwaway simulation with no retries and no limit on CPU gave these commits a second, of 2,500 offered. So 1,800 needs a row to be held for
no more than about 11 ms, and waiting for longer than 20 ms gains next to nothing.

| a row is held for, ms | no wait | 5 ms | 20 ms | 40 ms |
| --: | --: | --: | --: | --: |
| 6 | 1,792 | 2,063 | 2,278 | 2,274 |
| 10 | 1,579 | 1,714 | 1,908 | 1,886 |
| 12 | 1,492 | 1,595 | 1,760 | 1,778 |
| 15 | 1,400 | 1,466 | 1,604 | 1,636 |

**The first second** is lost to the 0.3 s of retries. We could not simply shorten that, since a failover makes as large a share of conflicts. But a failover brings no more
new work than usual. So the store now compares the last 0.2 s of first tries with the last 3 s, and in a surge a few conflicts are enough. The surge must be 1.75 times the usual rate,
which is just above what a replica sees when its only partner dies.

These are single runs on a 32-core machine of their own, cut down to 4 s at 700 a second with an acceptor killed, 3 s of burst, and 2 s at 700. Its host was busy during the first three.

| | commits in each second of the burst | median lock, ms | failed outside it and the next second |
| --- | --- | --: | --: |
| before | 817; 815; 961 | 37 | 0 |
| a surge stops retries (**kept**) | 990; 1,159; 1,240 | 24 | 15 |
| and [queued statements](sql-rate.md#queued-statements), with all connections opened beforehand | 1,402; 1,800; 1,769 | 11 | 0 |
| the same, and the wait never halves | 1,672; 1,611; 1,660 | 13 | 0 |
| the same, but a waiter counts only after 10 ms | 1,481; 1,697; 1,722 | 12 | 0 |
| that, with connections opened on demand | 1,562; 1,891; 1,807 | 10 | 0 |
| that, with connections opened beforehand, `commit_delay = 300` and `commit_siblings = 3` | 1,709; 1,948; 1,944 | 10 | 0 |
| MariaDB | 492; 405; 379 | 18 | 0 |

**The burst is still missed,** though the first second has gone from about 1,000 to about 1,500 for a handler that queues. The later seconds are what the simulation gives for such holds.
Neither other rule for halving nor opening connections early did better, so they were not kept. The 15 failures came in the second before the acceptor returned, and we do not know why.
MariaDB needs 12 ms of CPU for a booking, so this burst takes the whole machine. It had recovered two seconds later.

**Commits.** The rule that was kept is in `591e59c`, and the one for a surge in `2a35916`. Options with figures and no commit were trials that were not committed.

## The finer rules

- Beyond eight waiters in a replica, the wait halves for each that has a higher priority, so that a stuck row cannot take every connection.
- In `store/postgres`, a long wait for a connection is a conflict too, while many other parts meet conflicts.

In PostgreSQL the store ends a long wait for a row itself, whatever the application's code catches.
At the vote, a deferred trigger or constraint may wait 200 ms longer, and then loses its connection. Once one of your statements names `lock_timeout`, the part may wait a
second longer, so that a time-out of your own comes first.

In MySQL the store interrupts a statement that has run for that long and is found waiting, and you see error 1205. MariaDB does not show its waits, so there it depends on the statement:

| statement | how long it waits for a lock |
| --- | --- |
| a `SELECT`, `INSERT`, `UPDATE`, `DELETE`, `REPLACE` or `CALL` in a handler | Not at all at first. The handler is then run once more, and each statement may take 20 ms. |
| the same in a step or a joined call | 50 ms, by repeating the statement. A `CALL`, a step's query, and a statement that assigns a user variable or reads `LAST_INSERT_ID()` or the like do not wait. |
| any other, `DELETE IGNORE`, `SKIP LOCKED`, and one that names code which might swallow the time-out | Until the transaction's time is up. That is code with a handler for every error or for lock time-outs, or with the word `DO` or `EXECUTE`. |

There a step or a joined call waits up to 50 ms more at random, and 50 ms more for each retry.
