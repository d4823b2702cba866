# A log of batches in place of rows for each part

**Problem.** [The reservation store](reservations.md) missed its target on `databases`: 30,000 bookings a second with a p99 of 25 ms, for 700 µs each. It had 162 to 1,130 ms and about 850 µs.
The servers took 36% of the machine. For each part they inserted a fence row and a held row, with three index entries, and later deleted and vacuumed both.

**The new design is better, and still misses.** The figures are [below](#results).

## The design

A batch now adds one row to `keelwright_log`, with the parts that it ended, and one to `keelwright_reserved`, with those that it reserved. Nothing is indexed by part. Each replica
has a copy in memory of what the log says, and works out from it what each call should do. The batch names the last row that its sender has seen. The server returns the later rows, and
does the batch only if none of them names one of its parts. `batch.sql` has the argument for safety. It landed in `81eaf82`, and the old design is in that commit's parent.

These were chosen by argument, and the alternatives were not built.

| | chosen | instead of | why |
| --- | --- | --- | --- |
| another replica has written | go on, unless it touched our parts | always catch up and try again | With two busy replicas, nearly every batch would be sent twice. |
| a replica misses a pruned row | the floors and the horizon say enough | keep rows until every replica has read them | A replica may be paused for ever, and nobody has a list of them. |
| the log goes back, as after a restore | each row has a random token, and a replica that does not find its last one reads everything again | trust the numbers | Another replica may have written a different row with the same number. |
| the server needs the held parts, to tell "sold out" from "held" | a view over the rows since a horizon; a part that stays held is written again | the replica sends them | It would lack the other replicas' latest, and an operator would have nothing to query. |
| pruning | delete rows whose epochs are all below the floors | partitions by time | There are a few hundred rows a second, and one series whose floor is stuck would keep every partition. |
| sessions | one | eight shards over two | The busiest session used about two thirds of a core at the peak, and one log is simpler. |
| two replicas' flushes | the lock is kept until the flush | commit without a flush, and then flush | That would overlap them, but readers could see a row that a crash takes back. |

The price is memory, at up to 50 bytes for each part of the fence in each replica, and reading the log in `Open`. With 150,000 parts in the fence `Open` took 0.24 s.
All the services of a schema now share one session and one lock, where they could have two.

## The store alone

This is the CPU time of the store's sessions in µs a part, with 256 callers, side by side on a busy machine. It leaves out pruning and vacuum.

| each part | rows for each part | log |
| --- | --: | --: |
| takes, and inserts a row, in three runs | 65 to 69 | 46 to 50 |
| takes, and inserts a row with a primary key | 100 | 82 |
| takes, and claims a key | 75 | 56 |
| runs custom statements | 93 | 74 |

We had hoped for 25 µs. In a profile at 25,000 bookings a second, about a third of the server's time is now the update of the application's own stock, 11% is reading the arguments, and 9% is
the commit. The rest is flat. Three more changes each saved under 6%, in three runs, and were not kept: filling the stock's pages to 80% (3 to 5%), not checking an insert's values (2 to 4%), and not looking for locks to delete (1 to 2%).

## Results

These are from a 32-core virtual machine that ran nothing else, with 5% loss, real syncs and the rows checked afterwards. No promise was broken in any.

| `databases`, 30,000 a second | seconds | p50, ms | p99, ms | failed | CPU a booking, µs |
| --- | --: | --: | --: | --: | --: |
| target | | | 25 | 0.01% | 700 |
| rows for each part | 10 | 175 | 450 | 0 | 827 |
| log | 10 | 55 | 458 | 0.17% | 803 |
| | 10 | 71 | 190 | 0 | 785 |
| | 10 | 58 | 152 | 0 | 802 |
| log, with a batch at most every 4 ms and `wal_compression = lz4` | 10 | 98 | 336 | 0 | 771 |
| `store/embedded`, with no database at all | 5 | 11 | 24 | 0 | 613 |

With 8 services and one hot row each, at 10,000 a second for 6 s, the p50 was 7.6 ms and the p99 13.8 ms, so that target is still met.

**Why it misses.** Without any database, that machine's p99 was already 24 ms, at 613 µs. The 700 µs leave about 90 for five parts in PostgreSQL, and updating five rows of stock and inserting five
rows cost [about 80](reservations.md#following-the-bottleneck) by themselves. The CPU a booking hardly moves because the machine is saturated either way: what the servers save goes into smaller batches, and shows as a lower median. A batch of
130 calls took 6 ms on average, and a booking waits for up to two at the slowest of its services. Making batches rarer saved little CPU and cost time, as it had before.
The servers would need machines of their own, which we have not measured.

**Faults,** in one run each at 30,000 a second. The target is a p99 of 100 ms for bystanders in every second, and both miss it.

| | failed before | failed now | longest time to settle, s | bystanders |
| --- | --: | --: | --: | --- |
| `machine-dies` | 0.8% | 0.36% | 1.4 | In the second to fourth seconds over 1% failed. That is before the first fault. From then on the p99 was at most 100 ms in 50 of 56 seconds, and 298 ms at worst. |
| `databases-fail` | 14% | 9.1% | 2.2 | Over 1% failed in most seconds once servers were being killed, and in some after a replica's return. |

The figures for before are from [an earlier commit](reservations.md#results) and another machine. Of the 9.1%, 6.3 were refused. The two replicas of a service take turns at one lock, on a machine that
one replica each already saturates. Some failures cannot be avoided, since about a quarter of the bookings need the server that is down.

After that run, a replica was made to wait 10 ms between attempts to connect. It has not been timed at the peak.

## Bloat

This is twenty minutes of 5,000 parts a second, through two replicas, on a busy machine. One part in a thousand stayed held for 3 s. Sizes are in MB, with indexes.

| minute | reservations | log | stock | vacuums | heap of both replicas |
| --: | --: | --: | --: | --: | --: |
| 2 | 14.1 | 11.4 | 72.0 | 28 | 16 |
| 6 | 14.4 | 11.6 | 72.6 | 84 | 15 |
| 10 | 14.6 | 11.6 | 73.2 | 138 | 18 |
| 14 | 15.2 | 11.6 | 73.8 | 193 | 17 |
| 20 | 14.5 | 11.6 | 74.7 | 282 | 17 |

No call failed, and the stock and the ledger agreed on 5,940,023 commits. The store's tables are level. The application's stock table, which is left to autovacuum, grew by 4%, steadily.
With the old design and one replica it had grown by 0.4%. We did not find out why.

## A long snapshot

With the same load, another transaction kept a snapshot for two minutes. The two designs ran side by side, once, on a busy machine. These are the times of a prepare, in ms.

| | first minute, p50 | first minute, p99 | second minute, p50 | second minute, p99 |
| --- | --: | --: | --: | --: |
| rows for each part | 57 | 194 | 308 | 4,074 |
| log | 49 | 182 | 296 | 5,900 |

No call failed, since these had no deadline, but **by the second minute the store cannot keep the five seconds within which locks are released.** The server spends its time
walking chains of row versions, most likely those of the hot rows of stock, which both designs update in every batch. In another run the p50 was back to 6 ms in the minute after the snapshot ended.

Those calls had no deadline, and nothing bounded the queue. A reviewer ran it again as a service would see it: 5,000 parts a second were offered on skewed rows, with at most 1,024 in progress
and 3 s for each prepare. That is one run of the store alone, on a machine whose load rose far above its cores meanwhile. Times are in ms.

| age of the snapshot, s | parts done a second | prepare, p99 | outcome, p99 | outcome, longest |
| --- | --: | --: | --: | --: |
| none | 5,000 | 52 | 47 | 127 |
| 0 to 30 | 2,620 | 478 | 469 | 871 |
| 90 to 120 | 875 | 1,288 | 732 | 885 |
| 270 to 300 | 366 | 2,972 | 743 | 1,052 |

So it is the prepares that queue, and the vote deadline ends their wait. Outcomes go first, and batches shrink to fit their time limit, so the longest took about a second. With no bound on
the parts in progress every prepare timed out, and the longest outcome took 1.03 s. **The rate collapses, and that is not fixed.** Nor does this show that P4 holds, since no whole cluster was run.

## A mistake

The first build set `toast_tuple_target` to its maximum, to keep rows in their pages. The lab's first run then had batches fail with "row is too big: size 8168". PostgreSQL underestimates a row that
has small arrays from PL/pgSQL variables, by a few bytes. The target is now 7,000, and `TestARowOfAnySizeFitsItsTable` fails without that. A first run for bloat, on that build, had 853 failed
prepares whose errors were not kept, and was stopped after seven minutes.
