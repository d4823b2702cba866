# A search of marks, even groups, the link's shards and a service's path

Somebody who had written none of it read what had changed in these since `8a061a7a`. Everything that was found is in [how a store's loss is noticed](a-mark-covers-commits.md).

## A raised mark hid the loss of its last count

A process looked for count N of its mark, and then raised it to N+1. If the store failed over to a lagging standby between the two, the standby got N+1, which stands for every lower count.
The check after the failover then found every mark, and the acceptors had dropped the commits that N covered. With real acceptors, a store that had none of its one commit was served on.
Only stores that do not count their failovers were guarded against this, by a second write. Even there, a failed try or another process missed the loss.

| option | cost for each mark | result |
| --- | --- | --- |
| The second write, for every store | A second sync | Not built. It keeps the other two gaps. |
| Stop if the count of failovers changes during a raise | Nothing | Not built. A failover that lost nothing would need an operator. |
| Raise a twin with the mark, in one series for odd counts and another for even, and look for the twin | One more floor in the same `Forget`, and one more `Confirm`. A process leaves three floors in its store, where it left one. | Chosen. It is one rule for all stores. It was not timed. |

The tests are `TestAMarkThatIsRaisedOnALaggingStandbyHidesNoLoss`, `TestRaisingAMarkHidesNoLoss` and `TestTheMarksOfAnEarlierReleaseNeedNoTwins`.

## A vote was repeated for a part that was known to be lost

A part had voted, and its coordinator died. After a failover the process found the part missing, but gave the next coordinator the old vote from memory. So a transaction that could still have aborted committed half.
The finding now withdraws the vote. Parts in hand are also looked for after an outage that no count shows (`TestAVoteIsNotRepeatedForAPartThatTheStoreHasLost`). This was shown on the state machines, and not with servers.

## A restored store needed a second word

In the audit's `restored-store-6` (seed 842792220) a service stopped again 0.2 s after the operator's word, for a commit that was told before it. Two acceptors had missed that commit, and a resubmission's recovery ran across the word.
The record does not show its messages. By reading, a recovery repeats a proposal of ballot 0 as it is, which the acceptors' rule for a word leaves out. A vote that was already in hand is left out too.

To widen that rule would hide any second loss in the epochs under way. The process can tell exactly instead: if it is the first to serve on a word, and its store has not gone back since, then a part that it lacks and did not vote for was missing at the word.
Keys still wait for that part's outcome, and the loss is still logged, but the service goes on (`TestAWordCoversWhatTheStoreLackedThenAndNoLaterLoss`).
A second stop is still possible if the commit is first shown once another process has served, or once a store that counts no failovers has.

## Losses that can still go unnoticed

The design's own journal names three. None was reproduced, and none has an argument that no design could do better, so they were known issues. They have [since been closed](only-a-mark-covers.md), with the second stop.

- A second loss takes only a commit that a higher ballot saved, in an epoch that had begun when an acceptor heard an operator's word for the first.
- An acceptor that is cut off from the service has dropped the commit, after 4,096 others.
- A retired group's record never reached its successor's disks.

## The claimed limits

| claim | verdict |
| --- | --- |
| A vote that nobody in reach knows of | Only its first step holds. The rest is [core-270](bugs/core-270-a-lost-part-commits-late.md). |
| Tables that are rewritten under a running process | It holds. That is a write by somebody with the right to make it, and the database's own unique keys forget in the same way. The guarantees said that it is always noticed, which is false if the last mark survives. |
| guard-5, core-20, core-83 | They hold. In each, two histories that need different actions look the same to everybody in reach. |
| time-14 | It holds. A caller can submit faster than any capacity, and no lock waits. |
| time-9, time-18, core-200, check-40 | Some bound must exist, and an answer beyond it is only late. But these bounds are this design's: time-9's own file puts a better one at 900 ms. The guarantees rightly give them as measured bounds. |

## What held when it was run

- The log's tests of a crash and of a failure at every call passed with packing on, at three sizes of block.
- Six acceptors with the race detector lost power to a zone, then to everything, then to the services. Every promise held in 2,037 transactions, and no race was reported. That was one run, at 80 a second.
- The upgrade from `28b0bb78` passed with the twins.

`TestAStoreKeepsItsNameUntilItIsReplacedOnPurpose` failed once on a starved machine: the empty store was not refused within 30 s. It did not recur in 40 runs, and its log was not kept, so the cause is not proven.
By reading, an acceptor reports a session as connected before that has claimed its name (`service.serving`). So `Await` can return, and the first store be stopped, before it ever had the name. Nothing was changed.

## What held, by reading

- **Majorities.** The protocol and the operator's commands count more than half of the group in question. A size that is not yet known is taken as the largest in the profile.
- **The link.** A session's news and messages share one queue, so they keep their order. A message is still released only by the state machine, after it has heard of the sync. The lists that are no longer copied are never changed once built.
  Each shard checks revocations when a session begins, and sweeps its own. Two shards can admit a credential's last session at once, which passes the limit by at most one for each shard.
- **A service's path.** A job that a timer or a callback can still reach is not reused, and a context never is. The packed log writes over no block that a reader needs, and a restart begins a new segment.
