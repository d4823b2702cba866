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

## After the first short paths, at `f3ff2e72`

This has [the services' changes](a-services-short-path.md), [six shards](lanes.md), [the resting hold](resting-hold.md), [cheaper calls](client-calls.md) and a cheaper lab. The builds ran in turn, for the whole 40 s.

| pair | `3970b333`: stolen, % | p99, ms | CPU, µs | `f3ff2e72`: stolen, % | p99, ms | CPU, µs |
| --- | --: | --: | --: | --: | --: | --: |
| the warm-up | 2.2 | 43.6 | 795 | 12.7 | 1.8% failed | 746 |
| 1 | 7.3 | 39.7 | 747 | 6.4 | 31.4 | 784 |
| 2 | 7.4 | 38.1 | 749 | 4.9 | 30.3 | 792 |
| 3 | 1.4 | 24.9 | 799 | 0.3 | 14.9 | 816 |
| 4 | 0.2 | 20.0 | 811 | 1.0 | 19.5 | 826 |

The median fell by 2 ms or more in each pair. **The p99's gain is not beyond the noise of the host,** and in an earlier run of 15 s `3970b333` had 15.9 ms. The best run is **three times the limit.** These figures are of that one.

| phase, ms | half are done | 90% | 99% | the last | a typical booking | the slowest 1% |
| --- | --: | --: | --: | --: | --: | --: |
| from the submit to the first service's lock | 2.1 | 3.8 | 5.4 | 27.2 | 2.3 | 4.5 |
| from there to the lock of the last to vote | 2.6 | 3.7 | 5.5 | 28.9 | 2.4 | 4.7 |
| its sync and vote | 0.5 | 0.9 | 1.9 | 22.6 | 0.6 | 1.1 |
| from its vote to the answer | 2.9 | 4.2 | 6.3 | 26.0 | 2.9 | 6.8 |
| **in all** | **8.2** | **10.5** | **14.5** | **36.7** | **8.2** | **17.2** |

| for each booking | computing, µs | in the kernel, µs | waiting for a core, µs | syncs |
| --- | --: | --: | --: | --: |
| 400 services | 269 | 183 | 519 | 1.65 |
| the coordinator | 84 | 85 | 50 | 0.07 |
| two followers | 30 | 21 | 34 | 0.12 |
| eight clients | 82 | 59 | 139 | 0 |

The machine was 23% idle. The slowest 1% had 5.4 parts. Half of them began in 19 of 2,000 spells, and waited last for 40 different services. So the tail is still stalls of everything at once, and we have not found their cause.

**What stands in the way.**

- **A wake-up of a service.** A batch costs 274 µs, where it cost 311, and the model's costs about 130. But there are a ninth more of them, so the saving went on a shorter wait and none on spare CPU. Holds of 2 to 5 ms all give about the same p99.
- **The coordinator** now takes 169 µs, where it took 136, for its further shards and polls. That cancels what clients saved.
- **Go's threads** are not the whole of it. `Client.Go` took clients to 119 µs, and its best p99 was 14.5 ms. With one thread for each service and client, the sum fell only to about 765 µs.

**Pushed further.** `peak` fails 26% of its bookings at 100,000 a second and 55% at 150,000, with the coordinator's state machine [the limit](lanes.md) at its top rate.
We also ran `harborline` for 5 s with six acceptors, with loss in bursts, at 60,000 a second and in steps, four times for each build. The host took 5 to 48% of the CPU in 31 of the 32 runs, so they compare nothing.
No promise broke in any. The one quiet run was of the new build with six acceptors, and had a p99 of 57 ms. At best, 29% failed at 60,000 a second, and 35% in steps.

A quieter host gave these later, in runs of 10 s. Each cell is the p99 in ms, with the percentage that the host took. No booking failed in them. In the warm-up it took 10 to 14%, and six acceptors failed 33% in the old build and 6% in the new.

| load | build | pair 1 | pair 2 | pair 3 |
| --- | --- | --- | --- | --- |
| six acceptors | `3970b333` | 31.3 (2.5) | 28.5 (0.2) | 21.2 (0.1) |
| | `8356ba31` | 104 (3.9) | 23.1 (0.1) | 21.2 (0.1) |
| loss in bursts of four | `3970b333` | 30.0 (2.5) | 26.2 (0.3) | 24.9 (0.1) |
| | `8356ba31` | 21.8 (2.4) | 17.1 (0.2) | 16.3 (0.2) |
| `databases` at 10,000 a second | `3970b333` | 99.0 (3.1) | 695 (0.2) | 88.9 (0.1) |
| | `8356ba31` | 45.1 (0.3) | 38.8 (0.1) | 38.5 (0.1) |

Bursts and `databases` have clearly gained. Six acceptors have not, and take 2 to 4% more CPU.

## After runs and cheaper wake-ups, at `fa09dc3f`

This has [runs](runs.md), [cheaper wake-ups](a-wake-ups-cost.md) and [home groups](home-groups.md). Two runs of 25 s on a quiet host had a p99 of 11.3 and 12.5 ms, which is **2.3 and 2.5 times the limit.** These figures are of the first.

| phase, ms | half are done | 90% | 99% | the last | a typical booking | the slowest 1% |
| --- | --: | --: | --: | --: | --: | --: |
| from the submit to the first service's lock | 1.9 | 3.4 | 4.7 | 27.1 | 2.1 | 3.6 |
| from there to the lock of the last to vote | 2.4 | 3.3 | 4.3 | 22.3 | 2.3 | 3.6 |
| its sync and vote | 0.5 | 0.8 | 1.5 | 19.5 | 0.5 | 1.1 |
| from its vote to the answer | 2.5 | 3.3 | 4.6 | 25.9 | 2.5 | 4.6 |
| **in all** | **7.4** | **8.7** | **10.9** | **31.5** | **7.4** | **13.0** |

| for each booking | computing, µs | in the kernel, µs | waiting for a core, µs | syncs |
| --- | --: | --: | --: | --: |
| 400 services | 249 | 180 | 449 | 1.70 |
| the coordinator | 83 | 88 | 34 | 0.08 |
| two followers | 26 | 22 | 30 | 0.14 |
| eight clients | 81 | 60 | 128 | 0 |

The machine was 25% idle. The slowest 1% had 5.5 parts, and half of them began in 14 of 1,250 spells. [Those spells](stalls.md) follow the coordinator's state machine.

**Most of that gain is the host's.** On one as quiet, `6240f1a8` had 12.8 and 13.6 ms in runs of 6 s, beside 13.1 and 13.8 for a build with most of these changes. The CPU fell by about 3%.
We then ran the whole 40 s nine times, in turn with `3970b333`, and never had a quiet host for the new build. `git show 303cef1f:docs/results.md` has each run. One had a p99 of 35 ms with only 1.6% taken, in a few long spells that we did not trace.

Six acceptors ran in turn with `6240f1a8`, for 12 s. The seconds are those for which the machine's 32 cores waited for the host, in about 20 s.

| build | p99 of each run, ms | waited, s |
| --- | --- | --- |
| `6240f1a8` | 2.2% failed, 445, 28.5, 21.4 | 6.7, 20.9, 17.2, 2.6 |
| `5802ed0c` | 20.4, 23.6, 24.9, 18.9 | 5.5, 10.9, 9.3, 1.3 |

Both bad runs were bad only in their first three seconds. The load starts at its full rate, before the clients have gathered at one coordinator, and we take that for the cause. The new build also had two bad runs, of three that lasted 8 s, whose seconds we did not keep.

**What stands in the way.** A service's batch costs about 190 µs before its first part, spread evenly over 3,100 lines of cold code, and there are 1.7 for each booking. To wake it costs the coordinator 15 more.
That keeps the machine three quarters busy, where [7% more of it costs 10 ms](stalls.md#what-did-not-help). No design that we have tried removes more than 5% of a batch.

## At `303cef1f`

The whole 40 s ran in turn with `3970b333`, and [every run is listed](runs-at-303cef1f.md#the-main-job). The host took 0.1% of the first, which had a p99 of 11.6 ms. That is **2.3 times the limit,** and the other quiet run had 2.7. These figures are of the first.

| phase, ms | half are done | 90% | 99% | the last | a typical booking | the slowest 1% |
| --- | --: | --: | --: | --: | --: | --: |
| from the submit to the first service's lock | 1.9 | 3.4 | 4.7 | 29.4 | 2.1 | 3.5 |
| from there to the lock of the last to vote | 2.4 | 3.3 | 4.4 | 36.8 | 2.3 | 3.9 |
| its sync and vote | 0.5 | 0.8 | 1.6 | 24.2 | 0.5 | 1.0 |
| from its vote to the answer | 2.6 | 3.4 | 4.8 | 23.0 | 2.6 | 4.8 |
| **in all** | **7.4** | **8.9** | **11.2** | **42.8** | **7.4** | **13.2** |

| for each booking | computing, µs | in the kernel, µs | waiting for a core, µs | syncs |
| --- | --: | --: | --: | --: |
| 400 services | 257 | 174 | 449 | 1.70 |
| the coordinator | 86 | 86 | 37 | 0.08 |
| two followers | 27 | 22 | 30 | 0.14 |
| eight clients | 82 | 60 | 128 | 0 |

The machine was 25% idle. The slowest 1% had 5.5 parts, and half of them began in 22 of 2,000 spells. **Nothing has moved since `fa09dc3f`,** and the same things stand in the way.
