# Reservations in PostgreSQL

**Problem.** With `PREPARE TRANSACTION` every part has its own round trips and two flushes, and keeps its rows locked until the outcome. The
lab held about 4,000 bookings a second that way, and a hot row served a few hundred. Parts cannot share a prepared transaction, since their outcomes differ.
So `store/postgres/reserve` makes a held part an ordinary row, and one ordinary transaction settles the last batch and reserves the next.

The rows for each part have since been replaced by [a log of batches](reservation-log.md), which has the current figures.

Everything here was on PostgreSQL 15. The machines were 32-core virtual ones, on which inserting a row with one index costs 6 µs. Lab figures are from one that
ran nothing else. Figures for the store alone are from a busy one, and compare only with each other.

## Choices made by argument

| | chosen | instead of | why |
| --- | --- | --- | --- |
| where a batch is decided | in one call of a generated procedure, which commits | in Go, between a read and a write | A replica that froze between the two would keep the hot rows locked. Even a pipeline can be cut before its `COMMIT`. A procedure also keeps its plans behind a pooler, which named statements do not. |
| the user's reserve, confirm and cancel | SQL statements | Go functions with a transaction | A Go function needs a round trip for each statement, while the batch holds its locks, and could commit or hang. |
| when a counter goes down | at the reservation | at the commit | The column then keeps out programs that write to the table directly. The price is that readers see reservations. |
| one part's failure | try all together; on failure find the cause and try the rest, or else each alone | a savepoint for each part | A hot row is updated once for the batch, and "sold out" for a thousand parts is one query. |
| replicas | one batch at a time for a service | row locks only | Two batches nearly always share a hot row, so they would wait for each other anyway, and sometimes deadlock. |
| the fence | a row for each part | a row for each batch, with an index in each replica's memory | That would have saved perhaps half of the server's time. But every replica would have to follow every other, and its memory would grow while an acceptor is away. It was [built later](reservation-log.md). |

## Following the bottleneck

We expected about 30 µs of the server's time for a part, and nothing to speak of in Go. Both were wrong. The first version (`40c0d02`) refused 31% of `databases`.

**The service's process cost more than the server.** Each call parked a goroutine, and each result took a turn of its own, so the votes of one batch left in
separate packets. That was 165 µs a part, of which the protocol was 13%. `AsyncStore` (`e2522a0`) brought it to 92 µs.

**The server's profile is flat.** These are the µs for one part that takes from one of a million rows and inserts a row, in batches of about 130 calls:

| | µs |
| --- | --: |
| updating the stock | 13 |
| inserting the user's row | 3.5 |
| inserting the fence row | 7 |
| inserting the held row, and later deleting it | 13 |
| finding which changes the parts make, and checking their values | 3.5 |
| the rest: reading the arguments, the log and its flush, and each batch's fixed cost | 27 |

Two changes took that from 80 to 67 µs, in two runs of each, side by side. The fence is no longer read before it is written, since a repeat is rare and fails the insert. And glibc was giving the
heap back to the kernel after every batch, which was about 7% of the profile; freeing one large block stops that.

**One session was not enough.** The busiest process has about 18,000 parts a second. So services are locked in eight shards, and a second session takes some when a batch would
be large (`f047683`). With all of these, 3% of `databases` was refused. One service is still limited to one session.

**Resting between batches did not help.** With a batch at most every 4 ms, `databases` refused 5% against 3%, for 827 µs a booking against 845. With 2 ms, the hot rows' p99 was 29 ms
against 25. Those are single runs. A busy server makes its batches larger by itself.

## A slow server made no progress

On a machine with a load average of 280, one run kept locks for 17 s. A batch had grown until it ran past its limit of a second. It was rolled back, its calls were repeated, and it came
again as large. The limit is needed, or one hung statement would stop the service. Now the bound on a batch falls to a quarter after a time-out, and outcomes go before
new prepares (`ee4353c`). It must not fall for a slow disk, for which large batches are the cure. `TestASlowServerStillAppliesItsOutcomes` never finished before.

That was not enough. The first twenty-minute run met the same load, and kept locks for 8.5 s. A small batch now took one shard at a time, new prepares included, while other
shards' outcomes waited. We reproduced it at 1,000 bookings a second, by pinning the server for 18 s to one core that it shared with 40 busy processes. Now all shards share
one queue of outcomes, which goes first. The server also reports when its work on a batch took over 250 ms, leaving out the disk, and the bound follows that before anything times out.

| with a fortieth of a core | longest time to settle, s |
| --- | --: |
| `ee4353c`'s batches | 6.8 |
| one queue, and a bound that follows the server's time | 4.99 |
| and prepares that were given up are dropped at once, in two runs | 4.7 and 4.2 |

Three of those seconds are the deadline for a vote. There is little slack left, so a server that is slower still will break the five seconds.

## A long snapshot

While any transaction keeps a snapshot, as `pg_dump` does, vacuum removes nothing. Listing the held parts, and adding them up to tell "sold out" from "held", would then pass every part
since the snapshot began. Those searches now begin at a horizon, which costs one more index.

That is not the whole cost. At 5,000 parts a second on a busy machine, a snapshot that was kept for 100 s took the p99 from about 20 ms to 150 ms, rising steadily. Nothing
failed, and it was back to 15 ms within seconds. The likely cause is the chain of versions that each hot row of stock grows, which no store can avoid. We did not try longer.

## Bloat

Autovacuum comes at most once a minute, so the store vacuums its own tables: the held parts after 20,000 have ended, and the fence after 100,000 rows are pruned. This is twenty minutes
of 5,000 parts a second on one server, six million in all. Sizes are in MB, with indexes.

| minute | held parts | fence | stock | vacuums of held parts | vacuums of the fence |
| --: | --: | --: | --: | --: | --: |
| 2 | 9.8 | 28.4 | 68.5 | 32 | 6 |
| 6 | 9.8 | 32.8 | 68.6 | 95 | 21 |
| 10 | 10.2 | 32.8 | 68.7 | 158 | 36 |
| 14 | 10.2 | 33.0 | 68.7 | 222 | 50 |
| 20 | 10.2 | 33.0 | 68.8 | 313 | 70 |

No booking failed. This was the second such run, with the same seed as the one that broke P4 above, whose sizes were as level.

## Results

All have 5% loss, real syncs, and the rows checked afterwards. No promise was broken in any. The machine was slow: with the embedded store, `databases` had a p99 of 13 ms and cost 570 µs a booking.
The lab first gives each server its log files. Before it did, the hot rows' p99 was 25 ms, probably because a new server stops its commits to make each one.

| scenario | seconds | p50, ms | p99, ms | failed | CPU a booking, µs | target |
| --- | --: | --: | --: | --: | --: | --- |
| 8 services with one hot row each, 10,000 a second | 20 | 10.0 | 19.7 | 0 | 1,741 | met |
| | 20 | 8.9 | 17.1 | 0 | 1,726 | |
| | 20 | 8.8 | 16.3 | 0 | 1,713 | |
| `databases`, 30,000 a second | 25 | 120 | 1,130 | 0.9% | 847 | **missed**: 25 ms, 0.01% and 700 µs |
| | 25 | 71 | 166 | 0 | 858 | |
| | 25 | 64 | 162 | 0 | 863 | |
| the same, at `3e651b9` like all below | 40 | 93 | 309 | 0.08% | 852 | |
| 15,000 a second | 15 | 21 | 44 | 0 | 1,565 | |
| 10,000 a second | 15 | 12 | 24.9 | 0 | 2,298 | |
| `machine-dies`, 30,000 a second | 60 | 120 | 953 | 0.8% | 860 | **missed**: in the worst second over 1% of bystanders failed, against a p99 of 100 ms |
| `databases-fail`, 30,000 a second | 30 | 273 | ∞ | 14% | 847 | **missed** in the same way |

Each of the two with faults was run once at the peak, and settled everything within 2.4 s. The 14% is 10% refused, and 4% that timed out. At 4,000 a second on a busy machine, and
before the last change to the batches, their bystanders' worst seconds were 101 and 294 ms.

At 30,000 a second the machine is short of CPU: even the load generator runs 12 ms late at its p99. The sixteen servers take about 390 µs of a booking.

## Smaller costs

- Before the vote the store tries whatever could make an outcome fail, and rolls that back. That leaves dead rows, and uses up values of sequences.
- A batch has a second. An outcome that needs longer is sent alone, and may take up to about ten minutes. A call that has waited a second for the standby fails.
- Parts go one at a time, which is slow, if one changes anything after a `Reserve` or a trigger has run for it, or if the values that you give do not show which rows it refers to or collides with.
- If any routine catches every error, each step that may have reached it is run twice, since that code would swallow the lock time-out.
- Each row that the application deletes takes about 30 µs longer, and 2 µs more for each held part.
- Each part in `keelwright_fence` takes up to 50 bytes of a replica's memory. The store keeps two connections, and sometimes opens a third.
