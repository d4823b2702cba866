# open-17. A part that no store holds can keep `retire` from ending

**Fixed.** Found while tracing [a retirement in the audit](../only-a-mark-covers.md#a-retirement-that-never-ended).

**How it showed.** A service asks about a listed part that its store lacks, in an epoch that the group has lost. The retirement and the service's keys wait until an operator forces that transaction.

**Cause.** The service asks as if it held the part, and only this group could show the question to an operator.

**Fix.** A successor can now [show it too](limit-31-pending-misses-a-forgotten-part.md). A store that holds a part has its roster, so a question that has come without one for twelve seconds no longer holds up a retirement (`inDoubtInLostEpochs`).

**Cost.** The service still waits for an operator, since the lost part may have committed. A store that is out of reach for those twelve seconds counts as a service that is away.

**Test.** `TestAPartThatNoStoreHoldsDoesNotHoldUpARetirement` (`internal/protocol`).
