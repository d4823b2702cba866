# Where the time goes

This is the main job at full size: `harborline`, with 30,000 bookings a second, 411 processes and 5% loss, on one machine of 32 cores that ran nothing else.
A table is added before choosing what to speed up, and after each big change.

```sh
go run ./cmd/keelwright-lab run scenarios/harborline.toml --out out --set duration=15s
go run ./verify/lab/stages out
```

## The limit

- **Distance.** A booking needs six one-way messages, and two syncs in a row. The modelled syncs take at least 0.2 ms each, and we allow 0.05 ms for a message that wakes its reader. That is **0.7 ms**, if no packet is lost and nothing waits for a core.
- **CPU.** The machine has 1,067 µs of CPU for each booking. Sent one by one, a booking's messages cost about 1,700, mostly in waking processes. So they must be held and batched, and the hold is part of the wait.
- **Both together.** A stand-alone model has the same processes, sockets, encryption, loss and store, and no failover, admission or closing. Its best p99 was **5.0 to 5.5 ms**, with a hold of 1 ms, and it had 7.6 ms at 400 µs with a hold of 4. We take 5 ms as the limit of this machine. It is a measured bound and no proof.

## Before the short paths, at `e74f8f44`

The p99 was 18.1, 19.6 and 24.7 ms, while the host took 0.2, 0.2 and 2.6% of the CPU. In turn with those, `3970b333` had 19.2, 20.3 and 25.0. That is **3.6 times the limit** at best. The figures below are of the first run.

| phase, ms | half are done | 90% | 99% | the last | a typical booking | the slowest 1% |
| --- | --: | --: | --: | --: | --: | --: |
| from the submit to the first service's lock | 2.6 | 4.5 | 6.7 | 29.2 | 2.8 | 5.8 |
| from there to the lock of the last to vote | 3.3 | 4.8 | 7.0 | 27.3 | 3.1 | 6.0 |
| its sync and vote | 0.5 | 0.9 | 2.0 | 20.2 | 0.6 | 1.1 |
| from its vote to the answer | 3.6 | 5.1 | 7.6 | 34.4 | 3.6 | 7.8 |
| **in all** | **10.1** | **12.8** | **17.8** | **36.7** | **10.1** | **20.7** |

| for each booking | computing, µs | in the kernel, µs | waiting for a core, µs | syncs |
| --- | --: | --: | --: | --: |
| 400 services | 279 | 181 | 510 | 1.48 |
| the coordinator | 68 | 68 | 35 | 0.07 |
| two followers | 28 | 18 | 30 | 0.12 |
| eight clients | 105 | 69 | 164 | 0 |

The machine was 22% idle, and never waited for a disk. `perf` sampled another run, on a busier host:

| computing | sleeping and waking | sending | receiving | writing logs | other kernel work | idle |
| --: | --: | --: | --: | --: | --: | --: |
| 42% | 12% | 9% | 2% | 3% | 3% | 30% |

**Why the last were last.** They did hardly more work, with 5.5 parts against 5.0. No service was to blame: half of them waited last for 57 different ones, against 66 for all bookings. But half of them began in just 10 of the run's 750 spells of 20 ms, and every phase took twice as long. So the tail is brief stalls of the whole machine.

**What follows.** A typical booking spends under a tenth of its time in a store. The rest is the hold, and waits for a poll or a core, on a machine that is three quarters busy. So give each role less to do, and take waits out of the path.
