# What the fixes since 3970b333 cost

`3970b333` and `ea4f0fb7` ran in turn on an otherwise idle machine of 32 cores, three times each after one warm-up. No booking failed in these runs, and no promise broke. No fix was timed by itself.

| `harborline` for 20 s, on modelled disks | p50, ms | p99, ms | CPU a booking, µs | stolen, % |
| --- | --- | --- | --- | --- |
| `3970b333` | 10.1, 9.8, 9.6 | 17.7, 17.5, 17.1 | 816, 820, 815 | 0.06 to 0.13 |
| `ea4f0fb7` | 9.9, 10.2, 9.8 | 17.6, 17.9, 18.0 | 818, 819, 813 | 0.06 to 0.11 |

| `databases` for 12 s, at 10,000 a second | p50, ms | p99, ms | CPU a booking, µs | stolen, % |
| --- | --- | --- | --- | --- |
| `3970b333` | 28.7, 29.4, 28.7 | 84, 97, 78 | 2,361, 2,359, 2,382 | 0.5 to 0.8 |
| `ea4f0fb7` | 28.8, 27.8, 27.8 | 87, 106, 69 | 2,409, 2,418, 2,438 | 0.2 to 0.3 |

The main job's CPU is unchanged, and its median p99 is 0.4 ms higher. Reservations take 2% more CPU.
The warm-ups were worse: `3970b333` had a p99 of 49 ms on `harborline` with 0.7% stolen, and on `databases` the two had 963 and 127 ms with 6.6% and 2.4% stolen.

Joined calls were not timed. Each now waits for one more flush ([limit-15](bugs/limit-15-a-used-ticket-at-another-replica.md)), so they have probably lost the most.
