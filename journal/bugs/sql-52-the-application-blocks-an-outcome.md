# sql-52. What the application does after a vote can keep an outcome from being applied

**Open.** The part stays held and logged, and is finished once the cause is removed. Nothing is lost.

**How it showed.** While an `Insert` was held, the application inserted its key, deleted its parent row, or added a constraint that it breaks. Every commit then failed. A trigger that counts rows, a privilege that is revoked, or a `Confirm` that raises an error does the same.

**Cause.** Between the vote and the outcome this store has no open transaction, and so no lock. A trial shows only that the outcome could be applied at the vote.

**What is left to try.** Triggers of the store's own on the application's tables could refuse the first two. They would need the tables' owner, and would make each of the application's writes take the store's lock. They were not built.
No store without locks can refuse a change of schema, which takes an event trigger and so a superuser. `Claim` avoids the first two, and `store/postgres` all three.

**Test.** `TestACommitIsAppliedWhateverTheApplicationHasDoneSinceTheVote` (`store/postgres/reserve`) is expected to fail.
