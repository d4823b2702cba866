# limit-8. A migration of a reservation's table can keep an aborted part held

**Open.** It is what is left of [sql-52](sql-52-the-application-blocks-an-outcome.md). Nothing is lost, and the service logs the remedy.

**Found by** the review of the documents' warnings.

**Cause.** No lock protects the table between the vote and the outcome. After a rewrite, such as a widening of the counter, the abort cannot tell whether the count still means what it did.

**What could fix it.** A view on the counter and its key would have PostgreSQL refuse a change of their types, and a plain `DROP`. That has not been tried. It would refuse them in a pause too, so it needs a way to lift the view while nothing is held. [To infer what a rewrite meant](../widening-a-counter.md) gave a wrong count.

**Test.** `TestAnAbortIsRightWhateverHasChangedSinceTheVote` (`store/postgres/reserve`) has a case that is expected to fail.
