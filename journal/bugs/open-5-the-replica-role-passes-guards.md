# open-5. A writer in the replica role passed some of the reservations' guards

**Open.** Most of it is fixed, but such a writer can still block a commit through a table that the role of `Migrate` does not own, and in narrow cases an abort can cascade to an orphan. Its half about counters was fixed with [limit-9](limit-9-an-adjustment-erased-a-reservation.md).

**Found by** the review of the project's own records.

**How it showed.** Such a writer took a held `Insert`'s key or deleted its parent, and the commit stayed held. It also added a child to a claimed row, which the abort could delete.

**Cause.** With `session_replication_role = replica`, PostgreSQL runs no ordinary trigger and checks no foreign key.

**Fix.** Those triggers are now enabled for every session, and a held row's parent has one that stands in for the foreign key. Only a table's owner can enable them.
For a table that refers to a claim, `Migrate` insists, and gives the owner's statement, since data could be lost. For the others it leaves a table that its role does not own as it was. A commit can then still be kept waiting, as in [sql-52](sql-52-the-application-blocks-an-outcome.md).

A child with no parent at all is not refused, since a bulk load needs that, and a subscription applies a statement's rows one by one. A `NOT VALID` key leaves such orphans too. If the parent was then claimed and aborted, `ON DELETE CASCADE` deleted a committed row.
Now such an abort is not applied: the part stays held, and the service logs the remedy. To look before each vote was rejected, since it would scan any child table with no index.
A part that has run no trigger and no `Custom` has no child of its own left, so the server counts what its deletion cascades to, and that must be nothing (`cascades`, in `effects.sql`). That needs no right to read the child.
Any other part looks for a child that is older than its step, by the rows' transaction ids (`spare orphans`).

**What is left.** That second look flags only what cannot be the part's own, since a mistake holds an abort for good, as in [lang-5001](lang-5001-an-own-child-was-taken-for-an-orphan.md) and [lang-5002](lang-5002-the-look-for-orphans-read-too-much.md).
So it misses an orphan that the service may not read, or that is under row security, or was written while the batch was committing. It misses all of them once the claimed row, its table or its entry in the log has been written again.
The count was tried for those parts too, and would refuse those whose own code writes a child that the service cannot see. There is no count with `track_counts = off`, or if a child has a trigger for each statement, so any part makes the look then.

For a table of another owner, take two runs that are the same until the vote. In one, a writer in the replica role then deletes the parent. No code of the store's can run in that session, so it could only refuse every `Insert` beforehand.
That was not done: it would stop every service that has the documented grants, and again after each `ENABLE TRIGGER`, as in [sql-3105](sql-3105-a-childs-triggers-kept-the-store-from-opening.md), to prevent a wait that loses nothing.

**Tests.** `TestAHeldInsertKeepsItsKeyAndItsParentInEveryReplicationRole`, `TestAnAbortSparesAChildThatIsOlderThanItsClaim`, `TestAnAbortSparesAnOrphanThatTheServiceCannotSee` and `TestTheApplicationNeitherChangesNorRefersToAClaimedRow` (`store/postgres/reserve`).
`TestAHeldInsertKeepsAParentOfAnotherOwnerFromTheReplicaRole` and `TestAnAbortSparesAHiddenOrphanThoughItsPartRanATrigger` show what remains, and are marked as known bugs.

**Cost.** A load in the replica role pays for the guards as any other does. A claim's abort asks the catalog for the tables that it could cascade to, and reads each once more if the part has run the application's code.
