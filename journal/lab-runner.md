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

## What a seed draws

`draw` makes a scenario of 44 s from a seed: a cluster, a load, a network, and two storms of overlapping faults, each followed by a calm. A
storm has at most one bad disk. One fault in four lasts 6 to 8 s, since a freeze that ends with its fault breaks P4 only if the fault outlasts 5 s.
One storm in four is a blackout. Everything loses power, and a bare majority of the acceptors returns, one of them with a bad disk, while the
rest stay away for 6 to 8 s more. From seed 1,000,000,000 on, the bookings have [steps, results or keys](../docs/guides/steps.md). What a seed draws may change between commits, so keep a scenario that found something as a file.

## Hosts and clocks on separate machines

Processes are dealt to the machines of their kind in turn, and a machine may be listed for several kinds; `host --only
ROLE` then starts just one. With several `groups`, acceptors are numbered through them all, and machine 0 lets the younger
groups in. Every host must be running before the 2 s of warm-up that precede `START`, and it gives up if a
process cannot serve by `START`. The drain and the lookups take a fixed 22 s. The host then reads its stores, writes
`START-machine-N.tar.zst` under `--records`, and deletes its disks. The results come to about 300 bytes a booking in all,
and `merge` needs about 1,000 on its disk, so run it near them. It writes the same directory as `run`. The folder can be
used again with another `START`.

- *Kills and power losses* need no declaring. A host's processes die with it, and it notes ten times a second that it is
  alive. Run the same command again to restart them on the same disks; an acceptor that finds none rejoins, and that is
  recorded as a `wipe`. After the run is over, the command only packs the result. A process that crashes fails the run.
- `--records` must survive the fault on a machine with clients or services, or the history has a hole. An acceptor's machine
  may lose it, or never return, if you declare that as a `kill` or a `wipe`.

**Clocks.** Each host reads the wall clock once, when it starts, and times all else on its monotonic clock. So every wait
and lock time is measured on one machine. Orders across machines are only as good as their wall clocks, and `merge --skew`
(100 ms by default; `run` has none) says how good. Within that much, a vote on another machine may seem to follow the
commit, or to precede the submit; the retention and P4's five seconds get the same allowance. Clocks that nothing
keeps in step drift past that: measure each against one machine and give `--ahead 0ms,-12ms,31ms,...`, which corrects
them, rather than allowing more. `merge` takes the offsets on trust and copies them to `run.json`, so measure them close to
the run, and never fit them to the history. Declare faults by the clock that they were measured against. That outcomes
agree, that every vote was cast, and that commits are applied once are checked without a clock. `settle_ms`, `peak_in_doubt` and
`longest_gap_ms` mix clocks, and may be off by the real skew. In the report, `cores` is the sum over the hosts, and
`round_trip_ms` the median time of a TCP connect from a clients' machine to the acceptors, after the load.
