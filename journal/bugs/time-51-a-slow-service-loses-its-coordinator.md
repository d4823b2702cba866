# time-51. A slow handler on slow stores misses the five seconds if its coordinator and client die

It was a miss against P4, and older than the fix of [check-40](check-40-slow-stores-stand-in-too-late.md). No outcome changed.

**How it showed.** In the simulator, with 5% loss. One handler takes two seconds, and the coordinator and the client die at every age of such a transaction in turn. The longest lock of one seed:

| every sync of the services takes, ms | three acceptors, s | five, of which another is away, s | three, with the direct path, s |
| --: | --: | --: | --: |
| 300 | 4.1 | 3.8 | 4.1 |
| 600 | 5.3 | 5.5 | 4.97 |
| 900 | 6.9 | 7.3 | 6.2 |

**Cause.** Nobody submits it again, so it takes a higher ballot, in which the services stand in for the dead acceptor. After the handler's two seconds come the vote and two phases. Each waits for a sync that is under way, and then for its own.

**Test.** `TestP4HoldsWhenASlowServiceOnSlowStoresLosesItsCoordinatorAndClient` (`verify/sim`).

**Fix.** It has two parts, and changes no quorum or message.

- A transaction with a service that has taken over 400 ms to vote goes the direct path, so that every acceptor gathers its votes. That alone gives the last column, since a higher ballot still shuts out a vote that is being synced.
- While an acceptor is away, one that is gathering a transaction's votes presses the missing services, as its coordinator would. It begins a higher ballot only after a report, or three seconds.

A draft of both brought the four misses above down to between 3.2 and 3.8 s.

**Cost.** A slow service's transactions take the direct path's extra messages, while a majority has time for them.

**The model covers it,** and did not change. There an acceptor may accept the votes in ballot 0 whoever passed them on, and a service may veto at any time. It has no clock, so it says nothing of the time saved.
The planted bug is `gatherer-does-not-press`, which `TestAPressedVoteNeedsNoHigherBallotAfterItsCoordinatorDies` (`internal/protocol`) catches.

**Somebody else has tried to break it,** and found [time-60](time-60-a-pressed-veto-was-thrown-away.md) and [time-61](time-61-a-restarted-service-was-pressed-in-vain.md).
An acceptor presses only where it would otherwise have begun a higher ballot, which interrupts a handler too. So it causes no new veto while the coordinator is well. About 340 fresh seeds in seven modes, with every transaction sent the direct way, found no fault, though few of them reach the press.
