# Only a mark takes a commit off a list

## The problem

[An acceptor lists each commit until a mark covers it](a-mark-covers-commits.md), and so a store that has lost one is found out. That rule had five exceptions, and each let a loss go unnoticed.
[A search](search-of-marks-sizes-and-shards.md#losses-that-can-still-go-unnoticed) had named three, and reproduced none. Each now has a test that fails at b1bb3c70.

| an acceptor let go of a commit | test |
| --- | --- |
| if a higher ballot brought it after an operator's word, in an epoch that had begun by then | `TestAWordCoversWhatTheStoreLackedThenAndNoLaterLoss` |
| if it heard of a word after accepting it, though the commit was the later. This one was new. | `TestAWordCoversNothingMoreAtAnAcceptorThatHearsOfItLate` |
| after 4,096 others in eight seconds, if it heard of no mark | `TestALostCommitIsFoundHoweverLongNoMarkHasBeenHeardOf` |
| by retiring, once it had sent it to the successor | `TestALostCommitIsFoundThoughItsRecordIsSlowToReachASuccessor` |
| by letting a closing choose it, once it had sent it to the others | `TestACommitThatOnlyAClosingChoseIsSavedByTheOthersFirst` |

All five exceptions are gone. Two rules do what they were there for.

## A word is a set of epochs

A store that lacks a commit after a word has either lost it before, which the operator has accepted, or since. Both sides had guessed which. The acceptors' guess missed losses, and the process's stopped a restored store a second time.

Now the two are kept in different epochs. **Each process says in its mark in which epochs it prepares nothing, and no part is looked for in those that every mark of the generation names.**
The first to serve on a word names all that have gone by, and the others repeat that. A majority saves a mark before its writer votes, so nobody passes over an epoch in which another has voted. `TestAWordCoversNoLaterVote` is the model.
An acceptor begins a new epoch when it hears of a word, so new work is not refused.

| option | result |
| --- | --- |
| Only delete the acceptors' guess | Safe, but a restart within about 25 s of a word could need a second one. Not built. |
| Raise the store's own floors over those epochs | A store cannot veto below a floor, so with an acceptor away the other services' locks would wait. Not built. |
| Keep the epochs in the store | A paused process could write them after another had voted there. Not built. |
| The generation in each vote | Bytes in five messages and in the log. Not built. |
| In the mark, for 20 series, which is what 28b0bb78 can read | A second stop in 5 seeds of 401, since every restart of an acceptor opens a series for each member. To leave out closed series mended one of those, and was wrong: a slow member may still list their commits. |
| In the mark, for 128 series, and cut short for 28b0bb78 | Chosen. To give up less is always safe. No second stop in 601 seeds. |

The simulator used to excuse a second stop, and no longer does. A store can still need a second word if a whole group is out of reach for two seconds at the first, since nobody else knows that group's epochs, or if the lost commit is older than 128 series.
A lost commit that comes to light after the word is no longer logged. Those that were listed at the word never were.

## What is passed on gets a receipt

One acceptor entrusts commits to another in numbered pieces, and each is acknowledged from disk.

- **A retirement** waits until every member of the successor has saved the whole record.
- **A closing.** A member reports only to a closer that has saved its uncovered commits of that epoch, and the closer proposes only to members that have saved them. That is what the model of floors had assumed.
  To put them in the closing's own message was considered. An epoch can have two million parts, which do not fit.
- **A member that the service cannot reach** entrusts its list once that has grown for four seconds. Another member answers with the marks when they cover it.
  To drop the commits and call the list incomplete was considered too. A plain crash would then have waited for an acceptor that was away.

A list is now bounded by refusing work. After 30 seconds of commits that no mark covers, and over 4,096 of them, a service's transactions are refused as *busy*.
A process used to cover nothing while it awaited the outcome of a part that it lacked, which would now have stopped the service. So its post names those epochs, up to 16, and covers the rest.

An acceptor of 28b0bb78 keeps no lists. A closing does not wait for one, and a retirement waits until the successor has been upgraded.

## A count is written once

The simulator's seed 3000000083 then served a stale copy. A write of a mark had taken effect and reported an error. The next try wrote the same count, and covered the commits in between, which a copy from that time lacked.
A failed write now uses up its count (`TestAMarkThatIsTriedAgainHidesNoLoss`). The next is two higher, since one higher would share its twin with the last good count, and hide the loss of that.

## What it costs

These are counts, and it was not timed. A vote costs nothing more, and neither does a closing while the services are at work.

| what | cost |
| --- | --- |
| Closing an epoch with a dead service's last commits | Up to two more retries of a phase |
| A link that is cut between a service and a member | That member sends each other one 36 bytes for each commit |
| A service that has had a word | About five bytes in its marks for each series, until a process starts after the acceptors have dropped those |
| The end of a service's session | Its last mark, to each other acceptor. It may have covered a commit, and have reached nobody else. |

## Replicas that waited for each other

The new messages changed the draws of `TestACopyIsNotServedBesideItsOriginal`, whose control then failed. It also failed without them, in 20 seeds of 2,500: replicas that restarted together waited two seconds. There were two causes.
Each acceptor inferred a process's former mark from its own session, so they disagreed about who goes first. The post now says, which left 8 of 2,500.
And a mark whose voucher had been superseded made whoever took over ask again without end. Its writer now draws another, which left none of 4,000.

## A retirement that never ended

In the audit's `force-and-groups` (seed 1394953254), `retire` waited for transactions that held no lock. The guess was that a question about a part that a store lacks should not count.
A trace showed ten such parts, and that an operator had forced every one. A service had been listed each, had discarded it on the order, and then found it missing. Its question was never answered,
since an acceptor repeated an order for a presumed abort or a dropped list, and not in a lost epoch. It now does (`TestATransactionThatHasBeenForcedHoldsUpNoRetirement`), and the seed passes.

Such a question also held up a retirement if nobody had forced its transaction, which was [open-17](bugs/open-17-a-missing-part-holds-up-a-retirement.md).
