# check-40. While an acceptor is away, a late vote and a slow store together miss the five seconds

**Open.** It is a miss against P4. No outcome changes.

**How it showed.** In the audit's `slow-recoveries` at 35abaa46 (seed 3222609040), one transaction of 4,711 kept three locks for 5.41 s. No timer was over 2 ms late then.
One of three acceptors was away, one service voted at the deadline of 3 s, and another took 600 ms over each `Recover`. That store answered four times before the commit.

The simulator shows it with a hung handler, and nobody cut off. These are the longest locks of four seeds, so the miss is not new, though it may have grown:

| the services' sync time, ms | at 37e5cfb, s | at 35abaa46, s |
| --: | --: | --: |
| 1 | 3.0 | 3.0 |
| 600 | 5.3 | 5.9 |
| 1,200 | 7.5 | 9.8 |

**Cause.** The vote deadline leaves two seconds. It comes sooner for long links and for the acceptors' lag, but not for the services' (`voteDeadline`, in `acceptor/lag.go`).
A ballot in which they stand in waits for their stores twice, and a rival can outbid it once before it grows patient ([check-21](check-21-acceptors-duel-over-slow-services.md)). That was read from the record and the code, and the ballots were not traced.

**Test.** `TestP4HoldsWhenAHandlerHangsAndSlowStoresStandIn` (`verify/sim`), which is expected to fail.

**Left to try.** No fix has been tried. While an acceptor is away, bring the deadline forward by the time that the services take to answer. That would abort some slow transactions which now commit. It may also be what is left of [time-35](time-35-an-acceptor-cut-off-from-the-services.md).
