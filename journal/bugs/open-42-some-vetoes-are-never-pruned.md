# open-42. Some vetoes and floors are never pruned

**Open.** Found in [the work on shares](../shares.md#what-still-reaches-other-credentials) and on [the simulator](../simulator.md#what-it-cannot-see).

**How it showed.** A store keeps the vetoes of an invented epoch, and those of a series that is dropped while its service is away. It also keeps the floors from every start of an acceptor.

**Cause.** A veto goes only when a floor passes it. An invented epoch never closes, and no floor is sent for a dropped series. No fix has been tried.

**Test.** `TestEveryVetoIsPrunedInTheEnd` (`internal/protocol`) has a case for each kind of veto. No test shows the floors.
