# time-35. An acceptor that is cut off from the services holds up another's recovery

**Partly open.** It is a miss against P4. It takes five acceptors, of which one is away and another cannot reach the services, and a hung handler. No outcome changes.

**How it showed.** In the simulator, with 5% loss, the longest lock of six seeds:

| round trip, ms | the services' slowest sync, ms | the acceptor that is cut off | before, s | now, s |
| --: | --: | --- | --: | --: |
| 2 | 600 | the coordinator | 7.4 | 5.4 |
| 80 | 300 | the next, as the coordinator dies | 6.7 | 5.1 |
| 80 | 600 | the same | 7.0 | 6.0 |
| 300 | 1 | the same | 5.6 | 5.6 |

**Cause.** That acceptor said that it was driving, and outbid those that could finish. The fix of [check-21](check-21-acceptors-duel-over-slow-services.md) then had them wait for 2 s. The miss is older, but that made it longer.

**Fix.** An acceptor that needs the participants and can reach none does not say that it is driving, and leaves a live member's ballot alone for five seconds (`cutOff`, in `acceptor/liveness.go`). No quorum changes.

**Tests.** `TestAnAcceptorThatIsCutOffFromTheServicesDoesNotHoldUpAnother` (`internal/protocol`). `TestP4HoldsWhenACoordinatorDiesAndTheNextIsCutOffFromTheServices` (`verify/sim`) is expected to fail at 300 ms, and with slow stores.

**Cost.** While an acceptor is away, a coordinator that can reach none of a transaction's services may have it aborted by another a little sooner.

**What is left.** The misses that remain have not been traced. A link takes seconds to suspect a silent peer, an acceptor may reach only some of the services, and the vote deadline makes no allowance for slow stores.
