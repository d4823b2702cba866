# open-17. A part that no store holds can keep `retire` from ending

**Open.** Found while tracing [a retirement in the audit](../only-a-mark-covers.md#a-retirement-that-never-ended).

**How it showed.** A service asks about a listed part that its store lacks, in an epoch that the group has lost. The retirement and the service's keys wait until an operator forces that transaction.

**Cause.** The service asks as if it held the part, and only this group can show the question to an operator. No fix has been tried.

**Test.** `TestAPartThatNoStoreHoldsDoesNotHoldUpARetirement` (`internal/protocol`).
