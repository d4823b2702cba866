# sql-12. The reservation store voted for parts that it could not finish

**How it showed.** A `Custom` with only `Confirm` voted for the date 2030-02-30. A row's foreign key was met by another part of its batch, which aborted. With a trigger that changes a key, or the key `now`, an aborted claim's row stayed, and two held rows collided.

**Cause.** The checks before the vote (`effects.sql`) took the values as given, and tried a whole batch together.

**Fix.** A `Custom`'s arguments are assigned to their types before the vote. Parts whose rows refer to each other's are tried one by one. A claim votes no unless its key then finds one more row than before. A relative time is read once ([sql-38](sql-38-other-spellings-of-a-date.md)). A row whose locked key a trigger changes is tried as in sql-30.

**Tests.** `TestAValueOfTheWrongTypeVotesNoThoughThereIsNoReserve`, `TestAPartThatGotAVoteCanCommitWhateverBecomesOfItsBatch`, `TestOutcomesFindARowWhoseKeyIsNotStoredAsGiven` and `TestAnAbortDoesNotDeleteAnotherRowInPlaceOfItsOwn` (`store/postgres/reserve`).

**Cost.** Two more lookups for a claim.
