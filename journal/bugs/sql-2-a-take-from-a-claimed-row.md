# sql-2. A committed `Take` vanished with a row that another part had claimed

**How it showed.** One part claimed a voyage with 10 slots, and another took 4. The claim aborted and was made again, and the voyage had sold 4 and had 10 free.

**Cause.** Only foreign keys were kept from resting on a claimed row.

**Fix.** Such a take is a conflict (`relateTo`, in `relate.go`). A table and its partitions count as one.

**Tests.** `TestACommittedTakeIsNotLostWithARowThatAnotherPartHadClaimed` and `TestATakeWaitsForAClaimInAPartitionOfItsTable` (`store/postgres/reserve`).

**Cost.** A batch that takes from a table with claims reads `keelwright_held`.
