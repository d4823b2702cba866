# A review of the checks that changed since d365d9fb

Somebody who wrote none of these changes read the difference from `d365d9fb` to `b633fa1b`, and the authors' lists. The verdicts are model-labelled. Only the simulator was run.
Tests in new files replace nothing, and were not reviewed. No check of P1 to P3 got a new excuse.

## Looser

| check | what it no longer demands | verdict |
| --- | --- | --- |
| The simulator's P4 | A decision from a majority that has an abort of ballot 0 beside a commit | Partly needless, and now narrowed; see below. |
| The audit's `watchLocks` | That autovacuum's own transactions end in five seconds | Sound. A prepared part has no process, so it still counts, as does one that autovacuum holds up. |
| `TestReferenceOfCommands` | That the page has each command's flags and help | Sound, since the page no longer has them. But a renamed flag no longer shows in it. |

**The simulator's excuse.** The wait in seed 2000000009 is unavoidable. Of three acceptors, two had an abort and one a commit, all in ballot 0. With the two that were away either could have a majority, and the restored store knew nothing of its veto.
But the change also excused a commit of any *higher* ballot, or of a closing, beside such an abort. Paxos takes the higher value there, and `Proposer.split` is only for the highest ballot. The excuse now needs both values in ballot 0.
It still needs a restore, a lie or a bad disk. Like the older excuse, it counts a disk that has since lost the abort. Nobody else has checked the narrowing.

## Stricter

| check | change |
| --- | --- |
| The audit's `stalls-cost-time` | After a loss it excuses only *unreachable*, and only after 0.7 s. Its test moved the excused cases, and the old one must now fail. |
| `finishMoves` | Two minutes in all, beside 30 s for each move. |
| `word-is-a-line` | The rule is back. |
| `checkAwaited` and `awaitParts` | Every answer is judged, and success is held to every shard. An error that blames only later shards now confirms the first, as the new contract says, and is held to its ledger. |
| `TestAnAbortThatAStoreHasFailedToObey…` | It is no longer marked as an open bug. |
| `TestAnAbortThatIsBeingObeyed…` | Votes are delayed, so the older rule must pass without a retraction. |
| `TestAwaitGivesAServicesResultWhicheverShardHasIt` | It always uses the service's own name. |
| `TestMessagesAreCoalescedOnlyWhenThatCanHelp` | One more case, which alone gets longer to wear off, and two more assertions. |
| The rolling upgrade | It also tries an old replica against the guard of held rows. |
| The planted bugs | More bugs, and more tests to catch them. None was removed. |

## As strict

| check | change |
| --- | --- |
| `TestAwaitingAServiceWaitsForEveryShardAndCallsNoneLost` | It demands success where it demanded a refusal, as [the new contract](awaiting-shards.md) does. |
| `slot-not-drained` | It plants the same fault in code that has moved. |
| `TestAnEpochFullOfLongAbortsStillFitsInTheLog` | The silent services have a credential each, so that their shared limit does not stop the epoch from filling. Its assertions are the same. |
| `TestARetirementAfterAReplacementHoldsUpNoLookup`, `TestOnlyADialerThatCanDoWithout…` | A helper, and a fixture. |
| The simulator's `jobTime` and `moreServices`, and the hostile tests' `queueing` | They are zero but in new tests. |
| The reference of settings | One more row. |
| The lab, `localdb`, and two tests of shares | Only comments. |
