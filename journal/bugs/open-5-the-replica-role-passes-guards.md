# open-5. A writer in the replica role passed some of the reservations' guards

**Open.** Most of it is fixed, but such a writer can still block a commit through a table that the role of `Migrate` does not own, and in narrow cases an abort can cascade to an orphan. Its half about counters was fixed with [limit-9](limit-9-an-adjustment-erased-a-reservation.md).

**Found by** the review of the project's own records.

**How it showed.** Such a writer took a held `Insert`'s key or deleted its parent, and the commit stayed held. It also added a child to a claimed row, which the abort could delete.

**Cause.** With `session_replication_role = replica`, PostgreSQL runs no ordinary trigger and checks no foreign key.

**Fix.** Those triggers are now enabled for every session, and a held row's parent has one that stands in for the foreign key. Only a table's owner can enable them.
For a table that refers to a claim, `Migrate` insists, and gives the owner's statement, since data could be lost. For the others it leaves a table that its role does not own as it was. A commit can then still be kept waiting, as in [sql-52](sql-52-the-application-blocks-an-outcome.md).

A child with no parent at all is not refused, since a bulk load needs that, and a subscription applies a statement's rows one by one. A `NOT VALID` key leaves such orphans too. If the parent was then claimed and aborted, `ON DELETE CASCADE` deleted a committed row.
Now an abort first looks for a child that its part did not write, by the rows' transaction ids (`spare orphans`, in `effects.sql`). If there is one, the part stays held, and the service logs the remedy. To look before each vote was rejected, since it would scan any child table with no index.

That look needs the right to read the child's rows, and the parent's table as it was at the claim. So the abort also has the server count the rows that its deletion changes in those tables (`unread referrers`), and is undone if there are any.
The count is skipped only for a table that the service can read, in a part that has run a trigger or a `Custom`, since those may be its own rows. If such code writes a child that row security hides, the part now fails before its vote, and asks for the right to read it.

**What is left.** In a part that has run such code, an orphan looks like its own row if it was written while the batch was committing, or if the parent's table has been rewritten or restored since. To hold every such abort was rejected, since a restore or an upgrade would then leave each for an operator.
With `track_counts = off` there is no count.

For a table of another owner, take two runs that are the same until the vote. In one, a writer in the replica role then deletes the parent. No code of the store's can run in that session, so it could only refuse every `Insert` beforehand.
That was not done: it would stop every service that has the documented grants, and again after each `ENABLE TRIGGER`, as in [sql-3105](sql-3105-a-childs-triggers-kept-the-store-from-opening.md), to prevent a wait that loses nothing.

**Tests.** `TestAHeldInsertKeepsItsKeyAndItsParentInEveryReplicationRole`, `TestAnAbortSparesAChildThatIsOlderThanItsClaim`, `TestAnAbortSparesAnOrphanThatTheServiceCannotSee` and `TestTheApplicationNeitherChangesNorRefersToAClaimedRow` (`store/postgres/reserve`).
`TestAHeldInsertKeepsAParentOfAnotherOwnerFromTheReplicaRole` shows what remains, and is marked as a known bug.

**Cost.** A load in the replica role pays for the guards as any other does. A claim's abort reads each table that it could cascade to once more, and asks the catalog for them twice.
