# Recent transactions

**The problem.** The console could show a transaction only while it was stuck, or by its id. An operator usually has a service's name or a
booking's idempotency key. The acceptors kept neither: a closed list holds 16 bytes for each commit, and nothing for an abort.

## Options

Only the last was built. The others were ruled out by arithmetic.

| option | why not |
| --- | --- |
| Write the services and the key to the archive | About 126 bytes for each commit in place of 16: 14 GB an hour at 30,000 a second, and a new format on disk. |
| Stream decisions to the console while it is open | An operator opens it after the trouble. |
| A ring of structs | Its bound is a count, and a client chooses the size of an entry: up to 5 KB. The garbage collector would follow several pointers in each. |
| **Chunks of bytes, with the oldest dropped** | Chosen. |

A chunk is never changed once written, so a search copies the list of chunks under a lock and reads them outside it. It takes no turn of the
state machine. Aborts have 4 MiB of their own, since they are what an operator looks for and commits would push them out.

The key is not a field of any message. It is inside one service's instruction, so the server reads it from there, and no format changed.

## What it costs

`go test -bench . ./internal/history` gives 126 ns to add a booking of five services with a key, which is under 0.1% of what the acceptors spend on it.
The 16 MiB hold 133,000 of those, and a search that finds nothing in them takes 2.1 ms, on another thread.

These are `scenarios/peak.toml` for 4 s, in the order in which they ran, on a 32-core machine that was busy with other work. "After" is `19744be`.

| | p50 wait (ms) | p99 wait (ms) | acceptor CPU a booking (µs) | packets a booking |
| --- | --- | --- | --- | --- |
| before | 8.0 | 24.4 | 171 | 7.4 |
| after | 7.5 | 16.8 | 172 | 7.5 |
| before | 8.7 | 19.9 | 157 | 6.9 |
| after | 8.4 | 30.2 | 160 | 7.0 |
| before | 8.5 | 19.6 | 161 | 7.1 |
| after | 7.8 | 15.9 | 173 | 7.5 |

The CPU follows the number of packets, on both sides alike. These runs could not show a difference of less than a few percent, and they ended about when the
memory first filled. Nobody was searching during them.

## What it does not do

At 30,000 a second through one coordinator, commits are kept for about 4 seconds. So a search by key is useful at the peak only for aborts. A longer memory
belongs in the service that keeps the key, which already has it for the retention.

**Commits.** The choice is in `eaf21e5`. The other options were only argued.
