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
