# core-1001. Another service's floor hid a lost commit

**Fixed.**

**How it showed.** The outside search of the core restored a store of two services. One was refused, the other served, and half a minute later the first was served too.

**Cause.** A floor belongs to the whole store, and was held back only for its own session's commits.

**Fix.** Before a floor passes a neighbour's uncovered commits, the session is given them to look for. If one is missing and has committed, it notes that in the store, where the neighbour finds it. That uses only floors, so it holds for every store.

We rejected holding the floor until the neighbour returns, since one that stays down would stop the other's pruning for good. To refuse both services would let one's credential stop the other. Floors for each service would change every store's format and contract.

**Tests.** `TestAnotherServicesFloorHidesNoLoss` on the embedded store, `TestNoFloorPassesAnotherServicesLossUntilThatIsNoted`, the model `TestNoServicesFloorHidesItsNeighboursLoss`, a conformance case for the calls that the fix makes of every store, and the planted bug `floor-hides-a-neighbours-loss`.

**Cost.** A floor waits for the marks of every service in the store. After one has died, the others' floors wait 10 s more, and then each confirms all that is uncovered. At first there was no such wait, and an acceptor's restart swamped a store of many services: see [check-5001](check-5001-the-labs-stores-had-one-identity.md).
