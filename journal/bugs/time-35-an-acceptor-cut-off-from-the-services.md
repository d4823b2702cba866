# time-35. An acceptor that is cut off from the services holds up another's recovery

**Open.** After the fix below, a few seeds still miss where the stores' syncs vary widely about 300 ms. `TestP4HoldsWhenAnAcceptorIsCutOffFromStoresWhoseSyncsVaryWidely` (`verify/sim`) has the three in a hundred that did, with waits of up to 6.9 s.

**How it showed.** It took five acceptors, of which one was away and another could not reach the services, and a hung handler. No outcome changed. In the simulator, with 5% loss, and seeds that were not used in making the fix:

| round trip, ms | the services' mean sync, ms | seeds | missed before | missed now | slowest before, s | slowest now, s |
| --: | --: | --: | --: | --: | --: | --: |
| 80 | 300 | 20 | 17 | 0 | 6.7 | 4.8 |
| 300 | 0.5 | 12 | 12 | 0 | 6.0 | 4.3 |
| 400 | 0.5 | 8 | 8 | 0 | 6.0 | 3.9 |

**Cause.** That acceptor said that it was driving, and outbid those that could finish. A first fix had it stop once its links suspected every service, but on long links that takes seconds. The others also left its ballot three lags, whatever it said.

**Fix.** An acceptor does not say that it is driving if any service that it awaits has missed an acknowledgement (`awaitsInVain`, in `acceptor/liveness.go`). The others take its word for that at once.
One that lacks a service leaves a live member's ballot alone for 3 s, or five if it lacks them all. No quorum changes. Slow stores were [check-40](check-40-slow-stores-stand-in-too-late.md), whose limit applies here too.

**Tests.** `TestP4HoldsWhenACoordinatorDiesAndTheNextIsCutOffFromTheServices` (`verify/sim`). `TestAnAcceptorThatIsCutOffFromTheServicesDoesNotHoldUpAnother` and `TestAnAcceptorThatLacksOneServiceDoesNotHoldUpAnother` (`internal/protocol`).

**Cost.** While an acceptor is away, a coordinator whose link to a service stalls may have its transaction recovered by another a little sooner.

**Somebody else has tried to break it.** Where syncs vary widely about 300 ms, 2 seeds of 50 missed with the acceptor cut off, and 2 of 50 without. So that setting can still miss, but the cut adds nothing to it.
