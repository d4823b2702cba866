# open-16. An aborted reservation stays held if triggers were disabled for a moment

**Open.** Nothing is lost, and the service logs the remedy.

**Found by** the review of the project's own records.

**Cause.** The catalog shows that the guard was off, and not whether the row was replaced meanwhile.

**What could fix it.** A claim could save its row's `xmin`, since nobody else may now change that row. It has not been tried, and would not help a take.

**Test.** `TestAnAbortIsRightWhateverHasChangedSinceTheVote` (`store/postgres/reserve`) has a case that is expected to fail.
