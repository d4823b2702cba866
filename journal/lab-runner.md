# How the lab drives its processes

**Faults come from the plan, not from commands.** The obvious design has the lab send each process a message when a
fault begins or ends. Then a paused process has a backlog of stale commands, a restarted one must be told what it
missed, and overlapping faults need undo logic. Instead `Plan.Conditions(process, time)` is a pure function, every child
has the plan and the clock, and the lab itself only sends signals and tampers with disks. Composition is tested without
starting a process. The price is that the times of these faults in `run.json` are the scheduled ones; only kills and
pauses are recorded as they happened.

**Zipf without tables.** The standard library's sampler needs an exponent above 1, and the defaults are 0.9 and 0.99.
Alias tables were the first idea, but one has to be built at each restart and each `load` event, while arrivals are due.
Rejection-inversion needs no table. A whole booking, payloads included, takes 1.9 µs to draw (`BenchmarkDraw`).

**Lookups wait for the drain.** A lookup aborts a transaction that nobody is driving. Asking about a dead client's
transactions at once would do the cluster's recovery for it, so the audit begins only after the drain has been timed.

**What the generator costs.** Measured against a stand-in system that refuses every booking at once, on 32 cores:

| rate | threads for each process | CPU a booking, all processes | arrivals late, p50 and p99 |
| --- | --- | --- | --- |
| 30,000 | 1 | 32 µs | 0.03 and 0.14 ms |
| 30,000 | 2 | 64 µs | 0.04 and 0.14 ms |
| 150,000 | 2 | 32 µs | 0.08 and 0.20 ms |

Drawing and recording were 18% of the clients' profile at 150,000. The largest part, 32%, was `futex`: the runtime waking
a second thread for each new goroutine.

**Commits.** The runner is in `f0e4326`. Faults by command, and alias tables, were only argued.

## More endpoints than processes

A machine has room for about a thousand Go processes, and a fleet has several times as many endpoints. With `client_processes` and `own_sockets`, one process
runs many clients or participants, each with its own credential, socket and sessions. The acceptors cannot tell the difference. The services still share a store and its
syncs, so such a run measures the acceptors, and understates what the services cost.
