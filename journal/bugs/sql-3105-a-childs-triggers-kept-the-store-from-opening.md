# sql-3105. After a child table's triggers were enabled again, the store could not open

**Open.** The store now opens, but its claims fail until `Migrate` is called. The fix of [open-5](open-5-the-replica-role-passes-guards.md) caused it, and it was never released.

**Found by** the search that tried to break that fix.

**How it showed.** The owner disabled and enabled the triggers of a table that refers to a `Unique`. Under another role, `Open` and every claim then failed.

**Cause.** `ENABLE TRIGGER` turns a guard off for the replica role, and only the owner can undo that.

**Fix.** `Open` logs it and goes on, so held parts are finished. Claims in that table still fail until the owner calls `Migrate`, as they do after the same change to the `Unique`'s own table. To let them through was rejected, since an abort could then delete a committed child.

**Test.** `TestAStoreOpensAndFinishesItsPartsThoughAGuardAwaitsMigrate` (`store/postgres/reserve`). `TestClaimsGoOnAfterAChildsTriggersAreEnabledAgain` shows what remains, and is marked as a known bug.

**Cost.** That wait for `Migrate`.

**Why the refusal stays.** Take two runs that are the same until a claim's vote. In one, a session in the replica role then adds a child, and no guard runs. The abort can then only delete a committed row, or stay held. Only the table's owner can turn the guard on again.
