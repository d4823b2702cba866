# What a booking costs the acceptors

**Problem.** In `harborline` the acceptors took 180 µs a booking, and the sole coordinator's state machine 21, so it would end near 45,000 a second. The targets are 50,000 there, and 150,000 for a group with few processes.
**Neither has been shown.** The figures below are from four cores of a shared machine, where runs of one build differ by a third.

## Where it goes

Flat arrays can do a booking's unavoidable hashing, copying, indexing and sorting in 1.1 µs. At `28b0bb78` three state machines and their codec took 12.4 with warm caches. The profile between the two is flat: the
largest items were allocation (13%), maps keyed by digest (about 12%), the lists of commits (9%) and the timers (7%).

With 50 service processes at 3,000 a second, `perf` gave the state machines 14% of the acceptors' CPU, and sending 9%. **About half went to parking and waking threads,** in Go's scheduler, its monitor and the kernel.
In each cycle the link woke the log's goroutine, which parked in the poller, and was woken from there.

## Each change by itself

| change | its own effect | |
| --- | --- | --- |
| The log's thread polls the link between quick syncs, while the link takes under half a core (`7e5edd27`). | At 2,000 a second, 20 and 25% less of the acceptors' CPU in two pairs of runs, and 13 or 14 context switches a booking where there were 19. The median wait was the same. | [removed](#polling-on-the-logs-thread-hurt-the-tail) |
| The timers' positions are kept outside their items (`220ceeb9`). | 4 and 10% less of a sole coordinator's state machine, in two pairs of `go run ./verify/fleet -sole`. | kept |
| An epoch has a flat table in place of a map (`4b19786e`). | 5 and 2% less, likewise. By arithmetic it takes 16 KB where the map took about 120, and 1,500 epochs are open at 150,000 a second. | kept |
| An epoch hands its map of coordinations on, and digests are compared by a word first (`00bba7ae`). | Within the noise. | kept, for memory |
| Shards hash the submissions, messages are routed without a map, and threads share no cache line (`d613f01c`). | Not measured alone. It moves work off the one thread, and saves little in all. | kept |
| Each service raises its mark at its own moment (`874deabf`). | Not measured alone. All that began work together had written and posted together in every second. | kept |

Three later pairs, with all but the last, showed 5, 10 and 17% less CPU at 2,000 a second. Three pairs of `BenchmarkTopRate` on four cores could not be told apart. On cores that were fully used,
the first change gained nothing that we could see, since time spent waiting for a CPU counts as the link's work.

## Tried in a prototype of `28b0bb78`, and not built

| change | state machines and codec | |
| --- | --: | --- |
| one message, acknowledgement and log record for a run of up to 20 commits | −8 to −14% | That is about 1% of the acceptors' CPU in `harborline`, and it changes two formats. |
| messages in reused memory | −7 to −13% | The trial was unsafe, and shows only the bound. |
| profile-guided compilation | −1 to −2% | |
| reusing coordinations | 0% | |
| a cache in front of the maps of names | +1% | |

Choosing a group by a booking's services saves few packets: over eight groups there were 27.6 a booking at random, 27.5 by the rarest service and 24.5 by the busiest. One group took 16.8.

## Left to try

- The first two rows above are what 150,000 a second needs next, since there the state machine is the limit.
- A commit is appended to a list for each of its services, which misses the cache five times at every member.
- After a restart, each early closing looks through all of those lists. That was a quarter of the state machines in one starved run.
- Judge whether shards share a thread by their CPU time, and not by the clock.

## Polling on the log's thread hurt the tail

With 16 services in three zones at 1,200 a second, the p99 had been 18.7 ms, and a later build had 28 to 32. Bisection led to `7e5edd27`. Its thread slept without telling Go's scheduler, which probably kept other goroutines waiting; that was not traced. Each pair ran in turn on one machine.

| build | p99, ms | `harborline`'s p99 over 7 s, on a busy host |
| --- | --- | --- |
| `d613f01c`, its parent | 18.7, 18.7, 18.6 | |
| `7e5edd27` | 22.6, 22.8, 28.7 | |
| `df57bbfe` | 26.3, 31.8, 29.9 | 66, 33, 160 |
| `03bc70ca`, which takes it out | 18.9, 19.1, 19.3 | 66, 64, 25 |

Taking it out costs that light load up to a sixth more CPU. The host was too busy to show what it does to `harborline`.
