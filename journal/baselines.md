# The baselines

A comparison is worth only as much as the effort spent on the other side. These are the choices made for `2pc` and
`2pc-etcd`, and which way each one leans. The figures are single runs of 4 to 20 s on 12 cores that other work was
also using, with 4 service processes. They settled choices; they are not benchmarks.

## One protocol, two sets of parts

Both baselines share a client, a coordinator and a participant, and differ in the network and in where decisions go.
A flaw in one is then a flaw in the other, and the gap between them is the gap between their parts.

In their favour: no acknowledgements, no pruning, no digest of the payloads, no checks of who may say what. Against
them: nobody has profiled them as Keelwright has been. They have the store's fence pruned as Keelwright does, so that
the stores carry the same weight.

## Which etcd

The server could be a Go module or Debian's `etcd-server`. The module would put all of etcd in `go.mod` and in every
build of the lab, so the lab runs the program on the `PATH`, and depends only on etcd's generated gRPC API. Neither the SDK
nor `keelwright` compiles in any of that. The price is that Debian 12 has 3.4.23, and a later one may be faster.

A decision is a key, so that any coordinator can look it up, and a batch of them is one etcd transaction. A key for each
batch would cost etcd less, but would make it a log that every coordinator must follow and index, which is no longer
what someone who reaches for etcd would write. It was not measured.

How many batches to have under way, at 2,000 bookings a second:

| under way | no loss: p50, p99 ms | acceptor CPU, µs | 5% loss: p50, p99 ms |
| --- | --- | --- | --- |
| 1 | 9.57, 31.26 | 1,144 | 153, 715 |
| 2 | 7.23, 27.76 | 1,043 | 219, 1,471 |
| 8 | 3.77, 11.38 | 1,810 | 217, 808 |

The comparison is about waits, so it is 8, although smaller batches cost more CPU.

## Takeover

A commit is conditional on one key that lives by the coordinator's lease. When that key is gone, the absence of a
decision is final, so taking over writes nothing and two successors cannot disagree. A save that times out may have
happened, so a coordinator that finds its lease gone concludes nothing: it starts again under a new one.

The first version refused 48 of 11,937 bookings under 5% loss, a second after a coordinator came back: it had waited
only 500 ms for its services before taking clients, and TCP resends a lost SYN after a second. It now waits up to 5 s
if there are other coordinators.

## Loss for TCP

etcd cannot be told which address to dial its peers from, and on loopback it gets 127.0.0.1, so a packet does not say
which member sent it, and a cut cannot be applied. A namespace for each process would cure that, but would charge
`2pc-etcd` for a bridge that Keelwright does not cross. Each etcd runs as a user of its own instead, with a route that
gives that user the host's address.

By default TCP is left as the kernel sets it up, and then much of what is measured under loss is its least retransmission timeout
of 200 ms. `cluster.tcp_rto_min` lowers that, for a second figure. It is a metric on the namespace's routes: the sysctl needs
Linux 6.11, and a socket option would not reach etcd's own connections. A test reads the timeout back from both ends of a connection.

One pair of runs, side by side, of `peak` at 200 bookings a second for 6 s, with 5% loss. The machine had 32 cores, a tick of
4 ms and a load average above 100, so the figures show only that the setting matters.

| least timeout | p50, ms | p99, ms | packets for each booking |
| --- | --- | --- | --- |
| 200 ms | 56.5 | 722 | 25.2 |
| 5 ms | 23.4 | 96.1 | 37.9 |

## The same participant and link

Keelwright gained a participant that runs to completion, a thriftier link and an asynchronous log write. None of these has anything
to do with Paxos, so `2pc` must have them too, or the comparison would credit the protocol with them.

| what | how `2pc` gets it |
| --- | --- |
| the worker pool, and its borrowed goroutine | the same package, `internal/workerpool`, in place of a goroutine for each part |
| thrifty sessions and lazy messages | the same transport calls, for the corresponding messages: votes, outcomes and the heartbeat to services |
| a ping when an outcome is late | the same rule, `routing.PingDelay` |
| the asynchronous write | it already used `internal/storage/wal`, and now also takes the loop's turn itself after a sync |

The participant also lost its 50 ms ticker while it holds nothing. `2pc-etcd` shares the participant, so it has the pool, but gRPC has
no goroutine to lend and TCP needs no pings. Running Keelwright's own participant against a two-phase coordinator was rejected, because it would
charge the baseline for rosters, registers and pruning. What remains against `2pc` is a heartbeat to every service five times a second.

One run of each, side by side, at the same load and on the same busy machine as above, with 16 service processes. The counts are
for each booking, and are more to be trusted than the times.

| `2pc` | packets | context switches | CPU, µs | lock p99, ms |
| --- | --- | --- | --- | --- |
| before | 41.4 | 108.7 | 4,892 | 17.7 |
| with all of the above | 23.8 | 59.9 | 3,424 | 15.7 |
| the same without the pings | 23.2 | 60.7 | 3,373 | 31.2 |

## Commits by arrival hid the freeze

The report counted a commit in the second of its booking's arrival. With `2pc`'s coordinator dead from 10 s, that
showed a full rate of commits until 12 s, all of which in truth came after the restart at 15 s. The first test of the
freeze made the same mistake, and failed. `told_committed` counts commits when they happen; the test and the chart use it.

**Commits.** Both are in `1d1a833`, and gained Keelwright's worker pool and link in `90d1d0b`. etcd as a module, and a key for each batch, were only argued.

## The method in full

Both baselines
presume abort, commit in groups, batch messages on lasting encrypted connections, and try a conflicting booking up to eight times,
as the SDK does, though without its retry budget.
They keep outcomes for the whole run, and so pay nothing for acknowledging or pruning them. Their participants call the store
through Keelwright's own [worker pool](../internal/workerpool/pool.go).

`2pc` uses the transport as Keelwright does. Sessions with services are thrifty, votes and outcomes
need no prompt acknowledgement, and a participant pings the coordinator when an outcome is late. A participant runs
quick jobs on the goroutine that the packet woke, and the coordinator's log is written asynchronously.

In `2pc-etcd` each acceptor is a coordinator, reached over gRPC streams, and beside it a
member of etcd; the two are killed, paused and cut off together, and etcd's CPU, memory and syncs count as the
acceptor's. A coordinator writes a key for each decision, up to 1,024 in one etcd transaction, on condition that its
2 s lease stands. Once that has run out, any other coordinator settles what it left.
If etcd loses its leader at the same time, the election and the lease together can break P4.

The lab runs whichever `etcd` is on the `PATH`, with its default timeouts. It needs root because TCP's packets can only be
lost in the kernel: the run gets a network namespace with an MTU of 1500 and no segmentation offload, where nftables
drops and counts them. Those draws do not follow the seed, and TCP keeps the kernel's defaults, among them 200 ms as the
least retransmission timeout.

`tcp_rto_min` is a whole number of milliseconds, and sets `rto_min` on the namespace's routes, so it covers etcd's own connections
too. The kernel rounds it up to its tick, which is 1 to 10 ms. A lost SYN still costs a second.
