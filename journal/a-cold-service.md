# What a cold service pays for a batch

**Problem.** In `harborline` the 400 services took 417 of the 740 µs of CPU that a booking cost. A service spent about 330 µs on a batch of prepares,
where a minimal Go program that wakes, appends durably and answers spends 85, or 102 if it waits for its disk in Go's poller.

## Where it went

We ran `harborline` with 40 services at 1,500 bookings a second and `GOMAXPROCS=32`. That is too few for the acceptors to coalesce, so a batch is about one part,
and the services are as cold as most of the 400. The counts are from the kernel's tracepoints and the times from `perf`, over the services' processes only, at `b1fe3dc4`.

| for each sync | count |
| --- | --: |
| wake-ups by a packet | 1.7 |
| context switches | 3.6 |
| system calls | 27 |
| of which `epoll_pwait` and `epoll_ctl` | 10.3 |
| of which `timerfd_settime` | 7.1 |
| of which `recvmmsg` | 4.4 |
| of which `futex` and `nanosleep`, by spare threads and Go's monitor | 0.9 |
| page faults | 0.3 |
| KB allocated | 3.4 |

| for each sync | µs |
| --- | --: |
| Go's scheduler, with sleeping and waking in the kernel | 74 |
| reading packets, decoding, and the protocol's handling | 40 |
| the store's calls, with its log and the handler | 52 |
| sending | 26 |
| the socket's bell and the timers | 21 |
| the store's upkeep | 11 |
| the collector and Go's monitor | 10 |
| everything else | 35 |
| **in all** | **269** |

An idle service used 1.7 to 2.5 ms of CPU a second, in 29 context switches. Each of its chores had a goroutine and a timer of its own, and each of those woke a thread.

## How each change was measured

The machine had other work, and two runs of one build differed by a quarter. So we ran two builds **at the same time, on the same cores**, for 10 s, and compared the CPU time
of their services. A build against itself gave 0.999. Each figure below is from one such pair unless it gives two, so differences of 1% or less show little.

| change, on top of the one before | commit | services' CPU |
| --- | --- | --: |
| the log packs small batches in place | `8e19392f` | −2.6% |
| the store seals its log only when it is idle | `eba5e9e7` | −0.6% |
| a sync waits on the thread that the packet woke | `09f46b0f` | −3.2% |
| the socket's bell stays armed | `6a3bc44f` | 0.0% |
| the turns within a batch skip a read and a timer | `c27cea2e` | −1.4% |
| jobs are reused | `0912506f` | −1.9% |
| a part is one allocation in the store, and a mark is confirmed from memory | `46b7cdb4` | −1.8% |
| small tables are kept within their owners (`fewmap`) | `b6f18a3f` | −2.0% |
| one stall does not send later jobs to other threads; on seven overloaded cores | `63ca585f` | −4.4%, −1.5% |
| a large message is copied into new memory once; with payloads of 60 KB | `a3253187` | −27% |

Taking the bell's change out again after `c27cea2e` cost 0.8% and 1.4%. The first five together took a sync from 27 system calls to 17.
With four warm processes of 25 services each they saved 5.6%, so a busy service does not pay for them. Nor does one whose handlers all block for 10 ms.

**The aim was to halve the cost, and the first eight rows come to 13%.**

### Packing the log

A sync writes at least a block, twice, so a quiet store's log was 95% padding, and all of it had to be prewritten. In the first eight seconds of a run,
the logs of 100 services grew to 833 MB, and 255 MB of that came in one second. They now grow to 221 MB, and by at most 31 MB in a second.

A prototype sent the log round three segments and copied its records to a second, packed log. That took the upkeep from 22 µs a booking to 14, but it was
a new format, and a second log to inspect for damage. We also thought of rewriting a growing batch in two alternating places, which an earlier build would have misread.

What we built puts a run of small batches beyond a gap, and has the sync that ends the run write all of it into the gap. It costs no further write, and the reader
is unchanged, since that already passed over blocks without the record that was due. So the format keeps its version.
Smaller steps of growth and later spares took the 221 MB to 185, which was not worth a change to the acceptors' logs.

### Waiting on the thread

While a thread waits in a call that Go's scheduler was not told of, there may be none in the poller, and the program's own sockets go unheard.
A budget of time would not bound that, since a service that never runs out of work would never return there. So the worker pool allows one such wait
for each time that the thread has come from the poller. It lasts at most 1 ms, a signal ends it, and it is not used with `GOMAXPROCS=1` or after four slow syncs in a row.

The lab's modelled disk waits in the same way: it makes the real system calls, and then sleeps on the thread for the whole of `sync_time`.

### Stalls

A job that took 2 ms sent the next 128 jobs to a worker each, and the 128 batches after those to a second thread. On a busy machine that job had usually only waited for the CPU,
and a quarter of the work then ran on other threads. Now it takes a second stall. In both overloaded pairs the build with this change had the worse p99, 87 against 64 ms and
113 against 101. We think that its fewer threads won less of the cores that the two builds shared, but we have not shown that.

## What lost

| trial | commit | services' CPU |
| --- | --- | --: |
| waiting up to 8 ms for the next packet in `ppoll`, hidden from the scheduler | `c7182524` | +1.8% |
| the same as an ordinary system call, which keeps Go's monitor awake | | +75% |
| reading 280 or 480 of the service's cache lines side by side when it wakes | `cb7c6136` | −2.4%, −2.5% |
| reusing a part's claim and record in the store | `b4c1097b` | +0.8% |
| two more lookups and one allocation fewer, in the link, the codec and the protocol | | +1.0% |
| the heap on huge pages, which is the host's choice and not a library's | | −7.1% |
| `GOGC=400`, likewise | | −4.7% |

## The collector, in the first seconds

A new service has a live heap of 2 to 3 MB, so the busiest one collects three or four times a second until its cache of rows has grown. On crowded cores a cycle took 5 to 15 ms.
To see what that costs, we gave each service a ballast of 16 MB, and ran the whole of `harborline` for 8 s on 32 cores, in turn with `e3bae1ec`. The host was busy for most runs.

| run | p99 without, ms | the machine's wait for its host, s | p99 with, ms | its wait, s |
| --- | --: | --: | --: | --: |
| warm-up | 71 | 1 | 65 | 8 |
| 1 | 83 | 58 | ∞ | 116 |
| 2 | 367 | 57 | 184 | 44 |
| 3 | ∞ | 101 | 24 | 7 |

The last figure suggests that the cycles matter, but it has no quiet run beside it. We left the ballast out, since it would change how the host program collects.

## Wrong guesses

- We took the system calls for the cost. Removing ten of 27 saved about 5%.
- We took Go's scheduler for the cost of sleeping. Most of that is the kernel's switch, which any way of waiting pays.
- We took allocation for the cost of new objects. In a cold process, reused memory misses the cache as new memory does.

What is left looks like memory latency. Whichever function first touches a structure takes 0.5 to 0.7 µs, whatever it does, and a warm process does the same work for a part in
about a quarter of the time. The machine had no hardware counters to confirm that. If it is so, the way to a much cheaper service is fewer wake-ups, and not a shorter path.

An idle service still reads its profile, sweeps its credentials and reviews its store twice a second. Joining those in one wake-up would save perhaps a sixth of its idle cost, and was not built.
