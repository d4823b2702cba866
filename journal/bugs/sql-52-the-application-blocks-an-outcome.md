# sql-52. What the application does after a vote can keep an outcome from being applied

**Partly open.** A new constraint, a replaced table or a change of privileges still can. [A change of type](limit-8-a-migration-strands-an-abort.md) is now refused. The part stays held and logged, and is finished once the cause is removed. Nothing is lost. A migration under [`keelwright pause`](../pause.md) meets no such part.

**How it showed.** While an `Insert` was held, the application inserted its key, deleted its parent row, or added a constraint that it breaks. Every commit then failed.

**Cause.** Between the vote and the outcome this store has no open transaction, and so no lock. A trial shows only that the outcome could be applied at the vote.

**Fix.** Guards refuse the first two (`guards.sql`). A trigger on the table tries the key's lock, and a row in a table of the store's refers to the parent in place of the held one.
Both rest on the server's own checks of keys, so they hold at any isolation level, and the application never takes the store's lock.

**What is left.** A key has no guard if it is newer than `Open`, or a default or a trigger sets one of its columns. A writer in the replica role can take a key or a parent in a table that the role of `Migrate` does not own. A trigger that counts rows, or a `Confirm` that raises an error, is the application's own code refusing.
If two outcomes each delete a row that the other's part holds, the guard of held rows refuses both (no test). That is [fixed](../search-of-the-faster-stores.md) only where both are commits and the row was taken from.
A new constraint is checked only against rows in the table, and a held row that was there would be seen by readers, which is what `Claim` does. To refuse the change otherwise takes a lock that outlasts the batch, which is `store/postgres`, or an event trigger, which needs a superuser.

**Tried.** An event trigger that refuses a change of schema while a part is held. It kept out the constraint, but also a harmless new column, so a service that always holds some part could never be migrated. A migration cannot wait there either, since it has the table that the outcomes need.
A migration with an older snapshot did not see the held part, and broke its commit as before. A `REVOKE` of a role fires no event trigger at all.

**Tests.** `TestACommitIsAppliedWhateverTheApplicationHasDoneSinceTheVote`, whose case of a constraint is expected to fail, `TestAPartAndTheApplicationNeverBothGetAKey`, `TestTheGuardsLeaveTheApplicationItsOtherWrites` and `TestTheGuardsLetAnEarlierReleaseTryItsRows` (`store/postgres/reserve`).

**Cost.** `Migrate` needs the `TRIGGER` privilege on the table and `REFERENCES` on its parents, and makes their writers wait for a second or so. The service's role needs privileges on the new tables. `TRUNCATE` and `DROP` of a parent need `CASCADE`.
Each row that the application itself inserts uses up a transaction id. Each part writes a lock, and a row for each foreign key. In one run on a busy machine, the guide's booking cost the server 153 µs where it had cost 104, and a bulk insert by the application took five times as long.
