# open-16. An aborted reservation stays held if triggers were disabled for a moment

**Open.** It is fixed for a claim in a table that nothing refers to. Nothing is lost, and the service logs the remedy.

**Found by** the review of the project's own records.

**Cause.** The catalog shows that the guard was off, and not whether the row was replaced meanwhile.

**Fix.** A claim's row and its entry in the log have one `xmin`. If they still do, nobody has written that row since, and the abort deletes it.

**What is left.** Other parts write a counter's row, so its `xmin` shows nothing. A row that was replaced while the guard was off, and then taken from, looks just like one that was only taken from. And a claim's row does not show what has come to refer to it.

**Test.** `TestAnAbortIsRightWhateverHasChangedSinceTheVote` (`store/postgres/reserve`) has a case for a claim, and one for a take that is expected to fail.

**Why no fix exists for those.** In one run a part takes 3 of 10, and triggers are turned off and on. In another, the row is deleted meanwhile, and a new one is counted at 7. Another part then takes from it in both. The rows and the catalog are the same, but only the first abort should give 3 back.
