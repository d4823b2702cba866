# Steps on a crowded machine

**Problem.** At `126a4212`, `peak` in steps had a p99 of 67 ms, and `harborline` in steps had 55 ms at 10,000 bookings a second. The target for both is 30. At 30,000 a second `harborline` failed 27%.
The p99 is that of a booking with eight steps and a commit, so 30 ms leaves about 2 ms for a step.

## How it was measured

`25f22e86` has a switch for each option, a trace of one step in 64, and `scripts/trial`, which prints these tables. Unless it says otherwise, each row is **one run of 3 s** on a quiet 32-core virtual machine, with 5% loss.
The controls drifted by about a tenth, so smaller differences in the p99 mean nothing. No run broke a promise. An earlier set of 22 runs is left out: its host kept back about 60% of the CPU, and all but one of them failed bookings.

The rows are of the trials' switches. The finished changes were not measured together here; [the results](../docs/results.md) have the current figures.

## Where a step's time went

These are means in µs, with replies already lazy. A step crosses the network four times, and the floor for that is about 0.4 ms.

| stage | `peak`, 30,000 a second | `harborline`, 10,000 a second |
| --- | --: | --: |
| waiting for the client's turn | 465 | 653 |
| to the acceptor | 423 | 365 |
| through the acceptor | 795 | 295 |
| to the service, with any hold | 799 | 1,123 |
| in the service, with any sync ahead of it | 1,001 | 82 |
| back to the acceptor | 383 | 318 |
| through the acceptor | 746 | 286 |
| to the client | 671 | 577 |
| waking the caller | 295 | 131 |
| **a step** | **5,578** | **3,830** |
| CPU for a booking, in clients | 325 | 475 |
| in acceptors | 239 | 684 |
| in services | 290 | 1,368 |

A booking took 16.5 packets in the first and 39.6 in the second. Its services switched context 1.6 and 14.5 times.

## `harborline` at 10,000 a second

Each row adds to the one before, so the difference is that change's own gain.

| change | commit | p50, ms | p99, ms | what it moved |
| --- | --- | --: | --: | --- |
| none | | 31.1 | 55 | |
| a reply asks for no acknowledgement | `c6c7c0d1` | 27.9 | 53 | services' switches from 17.8 to 14.5, and their CPU by −5% |
| one relay for each service | `c9680f4a` | 26.5 | 44 | the way to the service from 1,123 µs to 1,010 |
| a step is held only if another is expected soon | `5531a1a5` | 24.5, 23.2 | 41, 39 | and on to 449 and 413, for 2% more switches |
| the last caller that a turn answered sends the next steps | `72e71974` | 21.2 | 37 | the wait for a turn from 648 µs to 158, for 5% of the clients' CPU |

| lost, or made no difference | p99, ms | against |
| --- | --: | --: |
| the sole coordinator relays too, so that steps and prepares share wake-ups; it made a fifth more syncs | 50 | 40 |
| one follower relays for all services; it saved 60 µs, but leaves the other idle at higher rates | 42 | 40 |
| no step is ever held; not tried at higher rates | 37 | 40 |
| a step's caller takes a turn every 150 µs; it cost 12% of the clients' CPU | 37 | 37 |

### The rule for holding

A simulation of Poisson steps over the lab's 400 services compared four rules at 10,000 bookings a second, each set to about 2.8 wake-ups a booking, where no hold has 5.

| rule | mean hold, ms |
| --- | --: |
| the first step waits for a fixed time, as before | 1.56 |
| send when the waits add up to a fixed time | about 1.6 |
| at most one packet in a fixed time | about 1.5 |
| wait for one more only if its expected gap is short enough | 0.92 |

The first version let a batch spend one interval on waiting. At 20,000 a second that had a p99 of 183 ms, against 97 for holding every step: the interval had to grow until the prepares paid for it. At 30,000 it failed 30% of the bookings.
Holding every step for up to 8 ms, where the limit had been 4, failed none, though its p99 was 1,074 ms. So the budget now grows with the square of the interval, and the limit is gone (`7f9bdf9c`).

## `peak` at 30,000 a second

The controls had a p50 of 38 to 44 ms and a p99 of 73 to 83. Each row is against those.

| change | p50, ms | p99, ms | CPU, µs | |
| --- | --: | --: | --: | --- |
| shards relay to each other (`f8432938`); each pass went from 0.8 ms to 0.29 | 35 | 71 | 862 | kept |
| the last caller sends | 41 | 81 | 853 | kept for `harborline` |
| a step's caller takes a turn every 150 µs | 36 | 69 | 858 | |
| a service syncs on a second thread | 50 | 99 | 861 | lost again |
| polling every 300 µs, not 150 | 36 | 66 | 833 | |
| one coordinator, and one other relay | 34 | 63 | 831 | |
| the same, with shards that relay and the last caller | 27 | 50 | 839 | not built |
| one acceptor for everything | 34 | 63 | 783 | |
| the same, with shards that relay | 28 | 51 | 799 | not built |
| *`GOGC=800`* | 34 | 61 | 836 | not the library's to set |
| *`cluster.procs = 2`* | 30 | 56 | 808 | likewise |
| *modelled disks* | 31 | 63 | 886 | |

The trial's relay checked nothing. The real one has the state machine publish a frozen list of a service's replicas while all are well, and withdraw it in the round in which anything changes.
A cache that expires was simpler, but would have sent calls to a replaced store for as long as it lasted. The simulator has no shards, so a test compares the two paths' choices under random events.

A step's `Call` is also made only when its handler looks for it now. With other work on services, that took their garbage from 22 KB a booking to 19, in a small run on a shared machine.

## Wrong guesses

- We expected lazy replies to halve a service's wake-ups. They saved a fifth.
- We expected the hold to be most of a step's time in `harborline`. It was a fifth. Polling and hand-overs, at seven places, were two thirds.
- We expected garbage to be the way to cheaper steps. Collecting a tenth as often saved 2% of the CPU.

## Left to try

- **Gather at one acceptor with few credentials too.** It is the largest gain that was measured for `peak`. Clients gather only while an acceptor coalesces, which takes 48 credentials. It needs a signal that does not also hold messages, and a check against `overload`.
- A shard that is given a call sleeps until its next poll, which is still 0.25 ms for each pass.
- A client spends 320 to 500 µs on a booking, and 200 when it is overloaded. The difference is turns and wake-ups.
- 30,000 a second leaves 950 µs of CPU for a booking, and that is reached only with holds of 8 ms and queues of 3 to 4 ms at every hop. To hold that rate, we estimate that everything must cost a quarter less.
