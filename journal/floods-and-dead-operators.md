# Two failures that were put down to the machine and the checker

Three of the audit's scenarios failed with no established cause. One was guessed to be the machine's fault, and one a rule's. Both guesses were wrong, and neither rule has changed.
The third, `three-to-six`, is [core-91](bugs/core-91-an-old-abort-waits-for-a-service.md), and still fails.

## A flood of lookups had honest work refused

`vandal-5` and its kin had failed `stalls-cost-time` in many runs, always on crowded cores. They passed on quiet ones, so we blamed the machine.

**Cause.** While recoveries are held back and the acceptors' messages queue for 20 ms, a coordinator admits only 32 transactions, because recoveries hold locks. Lookups of invented ids hold none, but counted all the same.
They also made the queue, since the pace of recoveries slowed them only once it was about 40 ms long. In a traced run, 335 of 454 transactions that were sent back gave way to lookups alone, and none met a congested link.

**Fix.** A *mere lookup* is a recovery that was not submitted to this acceptor, and about which no service has asked.

1. Only the asker's own new transactions give way to its mere lookups. To have none give way would leave an overloaded client's lookups behind its own new work.
2. Beside other credentials' transactions, a flood of them goes eight times as slowly, but no slower for that than about 100 a second at each acceptor. A credential that asks for little never waits, as before.
3. Those that wait sleep in proportion to the backlog, and not for 20 ms.

These runs have the seed 3276513748, on two cores. Other work shared those unevenly, so they are noisy, and the old code failed only once.

| code | sent back by a coordinator | refused or aborted as busy | commits | violations |
| --- | --: | --: | --: | --: |
| before | 454 | 41 | 31,475 | 0 |
| before | 4,811 | 1,479 | 25,048 | 131 |
| before | 158 | 1 | 31,435 | 0 |
| 1 | 1,781 | 172 | 30,548 | 0 |
| 1 and 2 | 132 | 3 | 29,142 | 0 |
| 1 and 2 | 76 | 2 | 29,521 | 0 |
| all three | 66 | 16 | 31,629 | 0 |
| all three | 0 | 0 | 31,785 | 0 |

The first change was not enough: the queue remained, and any honest recovery in trouble then cut the limit. The second alone cost commits, probably by the timers of thousands of waiting lookups.
The tests are `TestOnlyItsOwnTransactionsGiveWayToACredentialsLookups` and `TestAFloodOfLookupsSlowsDownOnlyBesideAnothersTransactions`.

**Price.** An honest client that looks up many hundreds of unsent ids at once, at acceptors that are short of CPU, is answered later than it was.

**What is left.** A *service* that asks about invented transactions looks like one that holds them after a blackout, so everybody still gives way to it, within its share of ballots.

## Callers spun while a dead operator's pause ran out

`steps-pause-operator` (3370041073) failed `commits-again`: none of one process's 1,151 tries committed in five seconds of a pause. That rule knows nothing of pauses, so it seemed wrong. But callers that wait make no tries.

**Cause.** An acceptor repeated its notice of a pause only when the operator renewed it. Once the operator had died, clients forgot the notice after 1.2 s, while the pause lasted for five.
Meanwhile each waiting call was refused and tried again every 20 ms, and a `Run` made its steps again each time.

**Fix.** The notice is repeated until the pause ends (`TestCallersWaitQuietlyUntilThePauseOfADeadOperatorEnds`). With that seed, refusals fell from 39,746 to 639, and it passes.
To believe a notice for five seconds would instead have delayed callers whenever its acceptor died.

## Changes to the checker

Nobody else has checked these yet. Each but the last is stricter than what it replaces.

| check | what it now demands |
| --- | --- |
| `stalls-cost-time`, after a store's loss | Only the cause *unreachable* is excused, and only once the service has been out for longer than a stall. To excuse nothing would contradict T14, which forbids that store any work. |
| `shard add` | It must end in two minutes, as at first, and also move something every 30 s. |
| `word-is-a-line` | After a word, the service prepares nothing in the epoch of the lost transaction that it named, nor in any that had been over for 0.7 s. The first rule also forbade ids from the epoch that was still current, which nothing promises. |
| `Await` of a sharded service | Success confirms every shard that took part. An error counts as the first shard's confirmation only if it names nothing but those others. No scenario restores a later shard, so real runs try this little. |
| The libraries' locks | Autovacuum's own transactions are not counted. One was seen to last 4.9 s, trying to truncate a table. No failure is known to have come from that. |
