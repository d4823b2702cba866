# What was left of overload

**Problem.** [The one rule](overload.md) had missed two targets and never been run for three. We logged every send, refusal and wait of each booking that failed
or was slow, and each limit ten times a second. Most figures here are from builds with that logging, on virtual machines whose speeds differ by up to a factor of two.

## Refusing was the bottleneck

At ten times peak, each refusal made an id, parked a goroutine and passed through the client's turn. Turns took 100 to 200 ms, the link looked congested, the window fell to
a few hundred, and the acceptors had room that nobody used. We had blamed the limits' oscillation, which was only the effect.

Under lasting overload the line is now short by count, where it was short by age. So one number, published after each turn, tells `Commit` that a call would be refused (`74eefd3`).
On a busy machine of 32 cores, one run each, commits went from 24,000 to 31,000 a second to 46,000 to 58,000.

**A second design** kept fewer in flight: a client that was shedding took an answer for late after 83 ms, and not 250. On eight cores we offered 75,000 a second for 8 s to four service processes.

| | runs | commits a second | worst second over best | lock p99, ms |
| --- | --: | --- | --- | --- |
| `ea3cd28` | 3 | 14,200 to 20,700 | 0.61 to 0.78 | 238 to 364 |
| refusing early | 6 | 18,200 to 25,600 | 0.71 to 0.79 | 557 to 643 |
| **and the shorter queue** | 6 | 20,200 to 27,200 | 0.67 to 0.85 | 394 to 495 |

On a quiet machine of 32 cores, `overload` was cut to 14 s with its 8 s of ten times peak. The versions ran in turn, and both had the acceptor's further threads.

| | commits in each second, thousands | worst over best | lock p99, ms | p99 in the two seconds after, ms |
| --- | --- | --: | --: | --- |
| `ece5c5e`, on a cold machine | 45, 71, 84, 85, 84, 79, 76, 81 | 0.52 | 395 | ∞, 13 |
| **the shorter queue** | 83, 97, 106, 86, 95, 97, 85, 102 | 0.78 | 330 | 224, 12 |
| `ece5c5e` | 73, 88, 90, 85, 84, 86, 91, 79 | 0.80 | 455 | ∞, 12 |
| **the shorter queue** | 79, 89, 94, 101, 85, 88, 94, 97 | 0.78 | 326 | ∞, 15 |

We kept the shorter queue, which commits more and holds locks for less time. It was no worse in the starved simulator, or in one run with 400 processes on a busy machine. Its price is fairness:
in one run a client had a window of about 200, well below the others' average. **Neither design keeps every second within 90% of the best.** The first second is usually the worst, when eight windows of 4,096 fill at once,
and 26,000 or more are in doubt at the peak. Later seconds still differ by up to a fifth. Our guess is that work moves through the stages in waves, and we have not shown that.

## Which rules failed bookings after a stall

| rule | what happened | repair |
| --- | --- | --- |
| Begun work had twice the limit. | A stalled coordinator's transactions all moved to one that was full. The excess was aborted as *busy*, which `Commit` did not repeat: 0.02% and 0.06% of two runs. | Four times the resting limit, and `Commit` repeats it (`bfd6946`). |
| Sleep for as long as the limit has been full. | Bookings slept for 600 to 800 ms, long after there was room, and woke with no time left. | Sleep for at most half of what is left (`6d8b4bc`). |
| Any refusal after a second meant lasting overload. | One of those sleepers started the shedding, and hundreds more were refused. | Only one that never left the line counts (`6d8b4bc`). |

These do not make room that is not there. At 17,000 a second on a machine with much other work, repeated stalls failed 1.7% of a run before the repairs and 11% of one after them,
whose median wait was already 100 ms between stalls.

On the quiet machine, `ece5c5e` ran each scenario once with 400 processes on modelled disks at 15,000 a second, cut short after its last fault.

| scenario | offered | failed |
| --- | --: | --- |
| `hiccups` | 315,649 | none |
| `pauses` | 405,602 | none |
| `machine-dies` | 808,746 | 30, or 0.004%, all *unknown* as their clients were killed |

## Six minutes away

Three acceptors had four cores each, and the clients eight. `peak` ran for 660 s, and one acceptor was killed from 30 s to 390 s. Every promise held in both runs, of 19.9 million transactions each.

| commit | cores for services | failed | memory, MB: while away, catching up | disk, MB: while away, catching up |
| --- | --: | --: | --- | --- |
| `ea3cd28` | 12 | 0.27% | 230, 249 | 1,824, 881 |
| `80cde5f` | 36 | none | 221, 247 | 498, 623 |

The disk's peak is 25.2% higher, so it just misses a quarter. It lasted a few seconds, 22 s after the return, and then stayed near 570.
The 1,824 MB was a bug that a short absence hides. A closing that was in a ballot when the member died never yielded, so its epoch pinned the log (`4be547a`).

**The two rows' failures do not compare.** We stopped a third run, with the repairs and 12 cores for services, after it too had refused bookings. Its acceptors answered in 4 ms, but one of the services' machines was
80% busy, and both of its episodes came as we copied files to the machines. So the last run had more cores, and was left alone.

## Where P4's slack went

With three runs of `peak` on eight cores, the slowest booking took 4.8 s: 0.8 s to reach the client's turn, and then 3.4 s in line, although it may wait for only one.
A turn fires at most 512 timers and fills the window first, so a starved client kept sending the oldest of those that it should have refused. Refusing early keeps that backlog
small, and now such a booking is never sent (`b87944f`). Three machines ran the versions in turn.

| commit | length | runs | slowest to settle, s | commits in a run |
| --- | --- | --: | --: | --- |
| `ea3cd28` | 30 s | 18 | 4.8 | 42,000 to 97,000 |
| `ee70b02`, which refuses early | 30 s | 18 | 3.0 | 74,000 to 123,000 |
| with `b87944f` and `7e6d0dc` too | 20 s | 9 | 3.2 | 41,000 to 76,000 |

**400 processes on eight cores still break P4.** We found that by accident, with `pauses` at 15,000 a second, which is several times what they can do. `ea3cd28` took 7.3 to 16.7 s on five to eight cores.
Every waiting service pinged each acceptor twenty times a second, and there were a hundred packets for each commit. Those pings now back off (`7e6d0dc`). On eight cores of a busy machine, violations
fell from 780 and 934 to none, in one run. On machines of their own it made no clear difference: one run of four broke P4 without it, and one of five with it, at 7.3 s.

At `f5a504f` we ran 400 processes at 15,000 a second on eight cores again, with modelled disks, three or four runs at once on one 32-core machine. Those that we looked into broke only P4, and the late
transactions that we read began in the warm-up, before any fault.

| commit | scenario | slowest to settle in each run, s |
| --- | --- | --- |
| `ea3cd28` | `pauses` | 7.5, 4.0 |
| | `harborline`, for 7 s | 4.1, 6.8, 3.1 |
| `f5a504f` | `pauses` | 7.9, 5.7, 8.2, 8.1 |
| | `harborline`, for 7 s | 2.9, 5.5, 4.8, 5.1, 7.6, 6.3 |
| the same with no [sole coordinator](gathering.md) | `harborline`, for 7 s | 5.1, 7.8, 3.6 |

So it is not fixed, and may be worse. The sole coordinator does not seem to be the cause. Services no longer space their own reads, which we have not tried restoring.

## Less code?

No. Without comments and imports, the limits, shares, accounts and the client's handling of refusals were 600 lines at `136a0c2`, and are 708. The client and the gate for steps now share one line (`6f555cb`).
The largest piece that looked redundant was the coordinator's watch on its links, which also makes a service's limit swing between 79 and 2,800. Without it, starved participants broke P4 in
one simulated run of six and committed a fifth less, so it stays. Nine limits became one idea, but that idea does more: it retries, passes over a congested acceptor, and tells a stall from an overload.

## Can a reader tell what a file protects?

One who had not written the split looked up which file each planted bug falls in. Two that protect answers after a restart were in `closing_schedule.go`, which says Progress. They are now in `closing.go`.
Guesses at who is alive, and the pace of background work, left the files that say Safety for `liveness.go` and `background.go` (`ee70b02`). Seeds 1 to 60 kept their fingerprints.
The acceptor then had 4,024 lines that say Safety and 1,528 that say Progress. Routing to a service looks like Progress and is not, since an operator may force an outcome while a service is out of reach.

**Commits.** The shorter queue is in `d655a97`. Options with figures and no commit were trials that were not committed.
