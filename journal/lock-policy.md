# Who may wait for a lock

**Problem.** With exclusive locks and Harborline's skew, the hottest key is wanted about 1,000 times a second and can be
given about 250. With wait-die and up to seven retries, `peak` failed 44% of its bookings, most of them *refused*: the
retries had overloaded the cluster, and bookings that touched nothing hot had a median of 83 ms.

Each row is one 3 s run of `peak` with `load.locking = "exclusive"`, on a machine that had other work. The second half
was noisier than the first, so compare within a half. "∞" means that more than 1% failed.

| policy | failed | cold p99 ms | lock p99 ms |
| --- | --- | --- | --- |
| *with a retry budget of a fifth (`aada7e9`)* | | | |
| wait-die, 4 waiters | 14.8% | ∞ | 19 |
| wait-die, 1 waiter | 15.4% | ∞ | 11 |
| no-wait | 20.2% | ∞ | 9 |
| 4 waiters, ordered prepares | 18.2% | ∞ | 15 |
| the same, budget of a half | 14.6% | 25 | 15 |
| *and no retries on contended keys (`b61b56f`)* | | | |
| wait-die, 4 waiters | 19.5% | ∞ | 28 |
| wait-die, 2 waiters | 18.0% | ∞ | 27 |
| wait-die, 1 waiter | 17.3% | 31 | 15 |
| the same, budget of a third (`9202883`, kept [at the time](#the-order-of-asking-and-who-may-wait-again)) | 16.6% | 32, and p99.9 60 | 16 |
| no-wait (`0916f50`) | 21.2% | ∞ | 15 |
| 4 waiters, ordered prepares (as in `21f5f36`) | 19.3% | ∞ | 28 |

**One waiter** keeps a hot key busy, since the next holder is already there. Any more only hold their locks in other
services for longer, and contention spreads. No-wait leaves the key idle between holders.

**Ordered prepares** ask the contended service first on a retry, so that a doomed try locks nothing else. We expected
it to win. But the contended lock is then held for two rounds of prepares, and it is the scarce thing.

**A budget alone** stopped the storm and failed the wrong bookings: those that could never win used it up. Only the store
knows which key it was, so it counts denials against grants, and says `ErrContended` when a retry could only take the
lock from somebody else. `Commit` does not retry that.

Priority rises with each retry and is the same in every service, so waits cannot form a cycle and a retry waits where a
newcomer is turned away. On a key that is contended for good, some bookings fail whatever their age.

## The order of asking, and who may wait, again

**Problem.** 85% of `peak` committed with exclusive locks, and the target is 95%. We expected the answer to be asking the contended
service last, so that its lock is not held while the others prepare.

We built two orders. A service counts as contended if 2% of its votes are conflicts, and is asked last (`1808113`) or first
(`56129db`). We also changed the store (`ed4a224`): two may wait, and one of lower priority waits for one and a half times its
expected turn, where it used to be turned away at once.

The machine was too busy to time a cluster, so **these figures are from a model**: the store's real lock code on a simulated clock, with
`peak`'s traffic and the SDK's retries, and with random delays in place of the protocol. Each is one run of 45,000 bookings. Times are in ms, and
waits are those of the commits.

| waiting | order | failed | wait p50 | wait p99 | lock p99 | failed, on a machine 1.7 times slower |
| --- | --- | --: | --: | --: | --: | --: |
| wait-die | all at once | 5.7% | 2.9 | 11.7 | 4.7 | 10.3% |
| wait-die | contended last | 5.6% | 3.8 | 15.9 | 5.7 | 10.1% |
| wait-die | contended first | 8.7% | 3.8 | 14.1 | 5.9 | 13.6% |
| two, the lower briefly | all at once (**kept**) | 2.9% | 3.0 | 10.7 | 6.5 | 6.0% |
| two, the lower briefly | contended last | 2.6% | 3.7 | 15.5 | 8.5 | 5.8% |
| two, the lower briefly | contended first | 6.0% | 3.7 | 13.9 | 7.3 | 9.7% |

**Our guess was wrong.** A hot key passes from waiter to waiter, and a waiter's other services have voted by the time that it gets the key. So the key is already
held for the least time, and asking last adds a round to most bookings for almost nothing. The loss was wait-die's: it turned away half of those who found a key taken.

**Waiting with no regard to priority** did as well on `peak` in a cruder model. But where every booking wants the same three keys, each deadlock lasted 20 ms, and 17.5%
failed against wait-die's 11.4%. So priority still says who gives up first. On that traffic the kept policy fails 0.6% in the model above, where wait-die fails 7.5%.

**The price** is that a waiter's other locks are held for longer: their p99 rose by two fifths on `peak`, and doubled on the three keys. A third waiter saved
another 0.3% of bookings in the cruder model, and raised it by a further quarter. Nothing changes for a key that is usually held for over 15 ms.

**On a cluster that was short of CPU nothing helped.** These are runs of 3 s of `peak`, on a 32-core virtual machine whose host was busy too, and where
the median lock was held for 8 to 14 ms. The new policy did a little worse there, so its gain is shown only in the model, and only for shorter holds.

| waiting | order | failed | lock p99 |
| --- | --- | --: | --: |
| wait-die | all at once | 23.2% and 24.9% | 37 and 42 |
| two, the lower briefly | all at once | 25.0% and 25.4% | 45 and 53 |
| two, the lower briefly | contended last | 25.3% | 45 |
| two, the lower briefly | contended first | 24.6% | 36 |

## What the hottest keys allow

A key that is held for *h* can be given at most 1/*h* times a second, and the hottest is wanted 1,060 times. Adding up the excess over all keys, for 150,000 bookings drawn as
`peak` draws them, gives the share that must fail under any policy that does not let waits grow without bound:

| mean hold, ms | at 30,000 a second | at 15,000 | at 10,000 |
| --: | --: | --: | --: |
| 2 | 2.4% | 0.2% | 0.0% |
| 3 | 4.4% | 1.3% | 0.2% |
| 4 | 6.3% | 2.4% | 1.0% |
| 6 | 9.4% | 4.4% | 2.4% |

So 95% at peak needs a hold of about 3 ms and a key that is never idle. On a quiet 32-core machine, even a holder whose other services have all voted
takes 1.0 ms to vote and 4.2 more to hear the outcome, at the medians of `peak` with no contention at all. At least 8% must then fail.

We tried to shorten the second part by using [the direct path](vote-paths.md) on short links too, so that an outcome takes two hops and not four. These are single runs of 3 s,
each a change of a line or two:

| | failed | last vote to outcome, p50 in ms | CPU, µs |
| --- | --: | --: | --: |
| relayed, in two runs | 15.9% and 17.3% | 5.2 and 5.5 | 750 and 755 |
| direct | 17.1% | 4.9 | 789 |
| direct, through a majority only | 18.6% | 5.2 | 782 |
| relayed, with five waiters | 22.4% | 6.5 | 757 |

The hops that it saves are paid for in queues, since the machine is short of CPU.

Handing the key on before the holder's outcome is known was not built. The next holder could not vote until that outcome came, so it would save only the 1.0 ms, and one abort would undo others.

Waits for a lock also kept a service giving every job a worker of its own (`2084837`), but mending that showed no gain: on a busy host 20% failed. One waiter in place of two failed 15.4% against 17.5%
in one pair of runs on a machine that had other work, and 18.5% against 18.5% in another, so we left it at two.

**Commits.** Options with figures and no commit were trials that were not committed.
