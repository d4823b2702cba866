# PostgreSQL's interfaces against a bare driver

**Problem.** [`verify/versus`](../verify/versus/README.md) gives each interface and a bare driver the same bookings. The aims, as shares of the driver's held rate on eight cores, are 0.65 for `Commit`
and 0.26 for steps and joined calls, at no more than twice its CPU. Each share is at least twice DTM's, which was 0.26 and 0.13. `28b0bb78` had 0.25 to 0.38, 0.08 to 0.09, and 0.04 to 0.07.
After [the real session](real-session.md) we measured 0.29, 0.08 and 0.04, so counting statements had not found the cost.

**Steps and joined calls now take half the CPU. `Commit` gained nothing that we could measure, and on our cores every aim is still missed.**

We ended at 0.30, 0.16 and 0.06, and an earlier run had 0.23, 0.19 and 0.05. All timings here are single runs on four cores of a machine whose load was 40 to 80, where the same trial varied by a third. Counts are exact.
[Later runs](versus-runs.md) are on eight cores and on 32.

## What each change gained

This is the CPU of a booking of five parts, in ms, with 16 callers. Each row adds one change to the row above. The floor took 3.4 to 4.1.

| change | steps | joined |
| --- | --: | --: |
| before | 29.3 | 57.6 |
| The store's statements stay prepared. | 23.3 | 49.1 |
| A part takes n + 3 round trips, where steps took n + 4 and a joined call n + 6. | 23.1 | 37.6 |
| A vote uses another's reading of the table of locks, if one happens to cover it. | 20.0 | 43.2 |
| Long rosters are abbreviated. | 16.8 | 28.8 |
| Votes take turns at that reading. The watcher of locks rests longer, and the core is faster. | 12.8 | 30.4 |

The third change cannot affect steps, so that row shows the noise. It halved the readings, and gained nothing that we could see.

**Prepared statements.** Each is parsed at its turn in its first round trip, so a new connection needs no set-up. A plan that is made while the fence is empty would scan all of it.
So the placeholder becomes the part's row by `INSERT … ON CONFLICT DO UPDATE`, which always uses the index.

**Round trips.** The first savepoint goes with the opening. A commit waits for the next transaction or the vote, unless it has deferred triggers to run or a failure to report. The vote's checks fail on the
server, by a cast that quotes their reason, so `PREPARE TRANSACTION` can follow in the same round trip. Nothing may cancel that round trip, so the part's lock is only tried.
With 0.5 ms on the link and one caller, all the changes together took the median from 40 to 27 ms for steps, and from 64 to 50 for joined calls. The floor had 31 and 27.
The opening cannot wait for the first statement, since a joined call must learn that another replica has its work before its handler runs.

## The table of locks

An advisory lock for the session shows only in `pg_lock_status()`. That walks a hash table which is sized by `max_connections` and `max_prepared_transactions`, with all its partitions locked.
The harness sets those to 3,000 and 4,000, and a reading takes 1.7 ms at best, where a bare part takes 0.4. A joined part made two.

| option | 16 callers, ms | 48 callers, ms | verdict |
| --- | --: | --: | --- |
| Use another vote's reading if it began after our last statement | 29 | 64 | It collapses, and 14% failed. |
| Wait up to 25 ms for one | 23 | 36 | An overloaded server's votes all give up waiting. |
| **Wait up to 200 ms for one under way, and rest between readings while they serve several votes** | 29 | 17 | Chosen. |
| No reading at the vote | 18 | 16 | It shows the ceiling, and drops the check. |
| Read only if some text mentions advisory locks | | | It would reach that ceiling, but miss code that is under a second old. |
| Keep the connection, and its lock, until the outcome | | | A crash would free the lock while the part is held. |

## Rosters

A name has 199 bytes, of which the store, the id and the service take 107. With names of eight letters a roster overflowed at five services, which was three parts in four. Work then paid a round trip and a third flush.

| option | verdict |
| --- | --- |
| Pack the names more tightly | Seven short names fit, and no more. |
| Leave the id's digest out, since the roster gives it | Operators and inspections find a part by its id. |
| Number the services in a table | After a restore, one number could be given to another name. |
| **Three characters of each name's hash, with a table of the names** | Chosen. About 17 services fit. A row that is lost comes back the same, and of two names with one code the later is not abbreviated. |

A replica of `28b0bb78` cannot read such a name, and nothing shows reliably that none is left. So existing tables keep format 4 until an operator changes that.

## Why `Commit` did not move

It takes 6 to 9 ms a booking, against the floor's 2.3 to 2.7: about 55% in the server, 35% in the services and 10% in the acceptors. Both profiles are flat.
We guessed that the guards were the cost, and took them out. The services' CPU in the same run is the yardstick, since it drifts with the machine.

| without | the server's CPU over the services' |
| --- | --: |
| nothing, twice | 1.58, 1.58 |
| reading `fsync` after the outcome | 1.56 |
| the trigger | 1.53 |
| `RESET ALL` | 1.53 |
| any reset of the session | 1.48 |
| all of those, and the settings before the prepare | 1.38 |

So they are about a tenth of a booking. Four connections in place of 16 gained nothing, and `GOMAXPROCS=1` took a fifth off the services. What is left is the fence row, the floor, and four round trips
through a process of its own, where the bare driver makes two from the client. Twice the floor's CPU seems out of reach for a prepared transaction for each part.

## Reservations

Two checks joined a table's partitions with `pg_class` and `pg_index`. The planner expects a thousand partitions, so each batch read both catalogs whole. A part now reads 20 of their rows, where it read 973.
The two checks take 54 µs at best, where they took 365, which was half of a small batch's statements.

We ran `scenarios/databases.toml` at an eighth of its size: 3,750 bookings a second, 50 services and two servers. Its p99 was 59 ms before, and 45 with this change and a faster core. The aim of 25 is missed.
At the median, 2.4 ms pass before the handler, 11.7 until the vote, and 4.7 until the client is told. A store sends one batch after another, each of about 43 new parts in 4.5 ms, so a part waits for one and a half of them.
In a batch the application's own update and insert take 1.4 ms, the store's other statements 0.8, and parsing, the flush and waiting for a core the rest.

## What is left to try

- Each further database transaction in a joined part, and so each statement outside one, costs a round trip and a reading of the table of locks that nothing can share.
- A reservation batch could begin while the last one's commit is being flushed.
