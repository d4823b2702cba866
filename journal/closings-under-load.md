# Closings and recoveries on a machine that is short of CPU

Draws 52031, 52036 and 52041 have five acceptors, 10,000 bookings a second and 5 to 10% loss, and restart several acceptors. With two such clusters on one
machine of eight cores they broke P4 in most runs, with locks held for up to 9.3 s. At 136a0c2 draw 52031 passed all six runs.

Each acceptor's counters, logged four times a second, showed two things.

- **A flood of probes.** After a blackout 8,000 transactions had 25,000 coordinations among them, and each probed every acceptor again whenever its timer ran out.
- **A duel.** Since the group [catches up after every restart](catching-up.md), epochs are closed while they still have transactions under way. A closing took about a second,
  and a transaction past its deadline waited 200 ms for it, and then outbid it. The closing came back as quickly, and outbid every transaction in the epoch.
  Its back-off never grew, because an acceptor did not count the owner of its own ballot as alive. One epoch was still open after ten such rounds.

## What was tried

The table has the runs that broke P4. Each ran beside one other, on 14 machines whose speeds differ by up to a factor of two. "Lag" is the time that a majority last took to answer.

| | draw 52031 | draw 52041 |
| --- | --- | --- |
| Before | 15 of 22 | 7 of 7 |
| A. Back off for longer when there are many coordinations | 3 of 7 | |
| B. Wait longer for a closing when there are many, and do not probe meanwhile | | 4 of 7 |
| B, and a closing waits 3 lags more between ballots | 3 of 7 | |
| A, B and 3 lags | 1 of 14 | 8 of 14 |
| The same, and a transaction waits 12 lags for a closing | 2 of 9 | 6 of 9 |
| A, B and 16 lags | 0 of 10 | 0 of 10 |
| The same, and a transaction waits 12 lags for a closing | 2 of 9 | 2 of 9 |
| A, B and 16 lags, and the back-off grows after an acceptor's own ballot too. Chosen. | 0 of 24 | 1 of 20 |

Our first guess was that the closing should win, since it decides thousands of transactions at once. Making transactions wait for it did less than making it wait for them:
they have a deadline, and there is always one more that has run out of patience.

## What it costs, and what is left

Under load, an epoch whose closing was outbid stays open for up to 2 s more in each round, and the group catches up that much later.
The run of the chosen rule that failed took 5.3 s, and one that passed took 4.8 s. Draw 52036 passed 14 runs of 14.

With less CPU still, a blackout breaks P4 with or without this change. In the simulator we gave each of five acceptors between a 30th and an 80th of a core,
offered 4,000 transactions a second, and restarted two or all of them, with no loss and with 10%. Of those 20 cases, six broke P4 before and four do now:
the closings that begin after 2 s still outbid ballots that were about to finish. We also tried putting off every ballot of a closing, for up to 24 lags, while its epoch
has coordinations. Two cases then broke. We did not keep that, since it delays catching up further and was never run on real machines.

## Leaving the transactions to the closing, which lost again

We repeated that simulation at d7a16c3 with 60 cases: a 30th to a 100th of a core, two, three or five acceptors restarted, and no loss or 10%. In a case that fails, about 1,500 transactions are recovered at once,
each at several acceptors. A round trip then takes over a second, and few are decided before the closings begin. One closing would decide hundreds of them with a few messages, so we tried leaving them to it.

| after a restart, with 100 coordinations or more | cases that broke P4 | others that took over 4 s |
| --- | --: | --: |
| As it is | 11 | 3 |
| Stretch the timers by how far the links are behind | 14 | 3 |
| Wait up to 2.5 s for a closing that has begun | 13 | 3 |
| Send nothing for a transaction that holds no lock, and wait for the closing | 11 | 4 |
| The same for every transaction | 4 | 1 |
| The same, but for those with locks only once the participants have had their two seconds | 6 | 9 |
| That, with no ballot after a probe either, and no delay for a closing that was outbid | 2 | 6 |

The fifth row would abort parts without asking their services, which the guarantees rule out for when every disk has lost its last writes. The last did well. But at peak it would make a healthy cluster's recoveries
wait one or two seconds after any restart, and if the closing could not finish they would have only half a second left. We kept none of them.

## The same duel on slow disks, and the rule that we kept

We then simulated a blackout with plenty of CPU and slow disks: three or five acceptors, 100 to 1,000 transactions a second, and no loss or 5%. Some locks were held for over 9 s. The trace showed
the same duel, with two causes. The first closing outbid ballots that were about to finish. And the delays were reckoned from the last lag alone, which was short whenever a phase had just caught a sync.

| of 60 cases, with a mean sync of 300 to 600 ms | over 5 s | still waiting at 7 s |
| --- | --: | --: |
| Before | 17 | 14 |
| Use the longest recent lag | 9 | 8 |
| That, and a transaction waits four lags for a closing | 11 | 6 |
| That lag, and a closing that was outbid waits for the epoch's coordinations | 9 | 7 |
| That lag, and every ballot of a closing waits for them. Chosen. | 2 | 0 |

Those rows allowed the wait 3 s. We kept the bound of 16 lags or 2 s that closings already had, which did as well. On a quiet group that is some tens of milliseconds.

| mean sync, in ms | longest wait before, in s | after, in s | mean time to catch up before, in s | after, in s |
| --: | --: | --: | --: | --: |
| 20 | 0.4 | 0.4 | 3.0 | 3.0 |
| 80 | 0.9 | 0.9 | 5.0 | 5.0 |
| 150 | 1.6 | 1.7 | 7.3 | 7.4 |
| 260 | 4.2 | 2.9 | 9.9 | 9.9 |
| 350 | 8.3 | 3.0 | over 10 | over 10 |
| 470 | 9.3 | 3.7 | over 10 | over 10 |

Each row is 12 cases, watched for 10 s. So catching up, which was the reason not to keep this rule the first time, is no slower here. But it misses its own five seconds on slow disks, with or without the rule.
The simulator does not charge for the syncs of a start, which add to these waits on a real machine.

Of the 60 cases that are short of CPU, 15 broke P4 just before this change, and 4 do after it. That is still a miss, and we have not repeated the runs on starved real machines.

**Commits.** The two rules that were kept are in `d3f71b9` and `a151666`. Options with figures and no commit were trials that were not committed.
