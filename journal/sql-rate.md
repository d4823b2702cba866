# Where the PostgreSQL store's time goes

**Problem.** With `store = "postgres"` and eight services we held [0.8 times the rate](sql-round-trips.md#rate) of `42e4503`, although we made fewer round trips.
The aim is 1.3 times, at a p99 of 25 ms. **It is still missed.** With queued statements we are about level with `42e4503`, and without them somewhat behind.

## The comparison was unfair

The lab of `42e4503` gives its services and clients `GOMAXPROCS=4` and `GOGC=400`, and keeps off the core that takes the disk's interrupts. Since `0c91b2d` it tunes nothing.
We found that late, when the history showed that even the step from the last vote to the outcome, which involves no database, took half as long in the old lab.
The old lab's CPU figure also leaves the servers out. To compare, run it with `GOMAXPROCS=32 GOGC=100` and `--all-cores`.

These are runs of 3 s at 2,400 bookings a second, in turn, on a 32-core machine that others were using. We had no idle machine after we knew, so they show
the order and no more.

| p99, ms | round 1 | round 2 | round 3 |
| --- | --: | --: | --: |
| `42e4503`, not tuned | 37 | 28 | 18 |
| now | 101 | 44 | 60 |
| now, with `queue_statements` | 31 | 26 | 276 |

The machine's load rose during the last run, and its disk stalled. Three more rounds at 3,000 a second, with both versions tuned, were swamped by other work.
On an idle machine, with the old lab still tuned and one run of 4 s each:

| p99, ms | 3,200 a second | 3,600 a second |
| --- | --: | --: |
| `42e4503`, tuned | 30 | 31 |
| now | 66 | |
| now, with `queue_statements` | 44 | 89 |
| the same, with 32 connections instead of 16 | | 158 |

## What the guards cost

This is the server's CPU for one part with the lab's statement, from one session with `fsync` off, as the median of 21 interleaved batches. The fence's key was a number.
Differences under 10 µs are noise.

| | µs |
| --- | --: |
| the statement, `PREPARE TRANSACTION` and `COMMIT PREPARED` alone | 205 |
| and the fence row | 236 |
| and reading the floor | 237 |
| and the advisory lock | 259 |
| and the settings and their `RESET` | 267 |
| and the trigger, which is the store as it was | 308 |
| `42e4503`, which had one more round trip and none of the last three | 278 |
| one round trip before the vote, with every guard | 241 |
| the same, with the trigger not fired (**built**, with the floor read earlier) | 221 |

So the guards cost more than the round trip had saved, and the trigger is the dearest. Preparing the `RESET` statements, or dropping the trigger's `WHEN`, gained nothing measurable.
The lab's metering of the servers is 0.2% of its profile.

## Queued statements

We had [decided against](sql-round-trips.md#postgresql) sending a handler's last statement with `PREPARE TRANSACTION`, since such a handler could not say "sold out". But a constraint can.
`postgres.Queue` is that design. An `Exec` that prepared at once and returned its result would be wrong: the handler might then decline a part for which another replica had already voted.

No safety is given up. The floor is still read after the fence, and now fails the round trip by itself. The settings are still restored before the prepare.
The trigger is skipped only if every statement was queued, and the server has then parsed each as one command with parameters, which no command that ends a transaction has.

In the lab this saves only 4 to 6% of a booking's CPU, where we had expected a fifth. At 2,000 a second the profile is flat:

| share of all CPU | % |
| --- | --: |
| the servers, of which flushing is 9 and running statements 12 | 48 |
| the services, of which Go's scheduler is 10 and its monitor and collector 5 | 37 |
| the acceptors | 8 |
| the clients and the lab | 6 |

To hold 1.3 times the rate we must lose nearly a quarter of that, which is more than all that the store adds to a bare prepared transaction. What is left is two flushes and two round trips
for each part, and the threads that they wake. `store/postgres/reserve` shares those among parts, which a prepared transaction cannot do.

## What else we tried

- **A worker for each blocking job.** The worker pool starts a SQL store's jobs one after another, and we guessed that this chain was the queue. In seven pairs of runs on the busy machine
  it saved nothing that we could tell from noise. It is in the history as "workerpool: try starting each blocking job on a worker of its own".
- **`GOMAXPROCS=2`** for every process took a booking from 9.5 to 8.2 ms of CPU, in one run. That is the operator's to set, and would help any version.

## MariaDB

These are its first timings, as one run of 4 s each on an idle 32-core machine, with eight servers and no failed booking. The lab's handler has three statements there, so a part makes six round trips.
The machine's host was busy during the first. The profile is flat too, and parsing is a sixth of the server's share.

| bookings a second | p50, ms | p99, ms | CPU a booking, ms |
| --: | --: | --: | --: |
| 1,000 | 10 | 21 | 16 |
| 2,000 | 15 | 74 | 12.5 |

**Commits.** Queued statements are in `329350c`, and a worker for each job in `34a6893`. Options with figures and no commit were trials that were not committed.
