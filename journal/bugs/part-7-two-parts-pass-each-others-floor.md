# part-7. In the embedded store, two parts could each pass the other's floor

**How it showed.** By reading, and then in a test. Two keys have a count of 6. Each of two parts takes one from one key with a floor of 5, and one from the other with a floor of 0. Both committed, though in either order the second must be declined.

**Cause.** A floor was checked only at its own `Take`. A later take with a lower floor did not look at it.

**Fix.** A claim keeps the least count that its takes need, and saves that with the part. A take that would leave another holder less is a conflict (`store/embedded/escrow.go`).

**Tests.** `TestTwoPartsCannotEachPassTheOthersFloor`, and `TestTheStoreAgreesWithASequentialModel`, whose model now has the rule. `TestEscrow` had a case that allowed an overdraft past a held take's floor. It now expects a conflict there, since the two parts may have the other order in another service, and has a second case for an overdraft that is allowed.

**Cost.** Takes with different floors may conflict where they did not. A claim with a floor other than 0 takes up to ten more bytes in the log. Older records are read as having a floor of 0.
