# open-5. A writer in the replica role passed some of the reservations' guards

**Fixed.** Its half about counters was fixed with [limit-9](limit-9-an-adjustment-erased-a-reservation.md).

**Found by** the review of the project's own records.

**How it showed.** Such a writer took a held `Insert`'s key or deleted its parent, and the commit stayed held. It also added a child to a claimed row, which the abort could delete.

**Cause.** With `session_replication_role = replica`, PostgreSQL runs no ordinary trigger and checks no foreign key.

**Fix.** Those triggers are now enabled for every session, and a held row's parent has one that stands in for the foreign key. Only a table's owner can enable them.
For a table that refers to a claim, and for a held row's parent, `Migrate` insists, and gives the owner's statement. `Open` only warns of a parent that it cannot guard, so that it can still finish what it holds. A commit can then be kept waiting, as in [sql-52](sql-52-the-application-blocks-an-outcome.md), and nothing is lost.

A child with no parent at all is not refused, since a bulk load needs that, and a subscription applies a statement's rows one by one. A `NOT VALID` key leaves such orphans too. If the parent was then claimed and aborted, `ON DELETE CASCADE` deleted a committed row.
Now such an abort is not applied: the part stays held, and the service logs the remedy. To look before each vote was rejected, since it would scan any child table with no index.
The rule is that no abort may cascade. The server counts what each deletion changes in the child tables, and that must be nothing (`cascades`, in `effects.sql`). That needs no right to read the child.
A part that runs a trigger or a `Custom`, or whose child has a trigger for each statement, has its abort tried before the vote, and is refused there. With `track_counts = off` nothing can be counted, so such a claim is refused too.

**What lost.** Those parts used to search for a child that was older than their step, by transaction ids. A mistake there held an abort for good ([lang-5001](lang-5001-an-own-child-was-taken-for-an-orphan.md), [lang-5002](lang-5002-the-look-for-orphans-read-too-much.md)), so it flagged little, and missed orphans under row security. It is deleted.

**Tests.** `TestAnAbortSparesAChildThatIsOlderThanItsClaim`, `TestAnAbortSparesAnOrphanThatTheServiceCannotSee`, `TestAPartWhoseAbortWouldSeemToCascadeGetsNoVote` and `TestAHeldInsertKeepsAParentOfAnotherOwnerFromTheReplicaRole` (`store/postgres/reserve`).

**Cost.** A trigger may no longer leave its own child for the cascade. A batch with claims asks the catalog one more question, and a batch of their aborts asks two fewer. No round trip is added.
