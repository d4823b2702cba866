# open-5. A writer in the replica role passed some of the reservations' guards

**Open.** Most of it is fixed, but such a writer can still block a commit through a table that the role of `Migrate` does not own. Its half about counters was fixed with [limit-9](limit-9-an-adjustment-erased-a-reservation.md).

**Found by** the review of the project's own records.

**How it showed.** Such a writer took a held `Insert`'s key or deleted its parent, and the commit stayed held. It also added a child to a claimed row, which the abort could delete.

**Cause.** With `session_replication_role = replica`, PostgreSQL runs no ordinary trigger and checks no foreign key.

**Fix.** Those triggers are now enabled for every session, and a held row's parent has one that stands in for the foreign key. Only a table's owner can enable them.
For a table that refers to a claim, `Migrate` insists, and gives the owner's statement, since data could be lost. For the others it leaves a table that its role does not own as it was. A commit can then still be kept waiting, as in [sql-52](sql-52-the-application-blocks-an-outcome.md).

A child that such a writer adds while it has no parent at all is not refused, since a bulk load needs that. If that parent is then claimed and aborted, the key's own action applies to the child.

**Tests.** `TestAHeldInsertKeepsItsKeyAndItsParentInEveryReplicationRole` and `TestTheApplicationNeitherChangesNorRefersToAClaimedRow` (`store/postgres/reserve`).
`TestAHeldInsertKeepsAParentOfAnotherOwnerFromTheReplicaRole` shows what remains, and is marked as a known bug.

**Cost.** A load in the replica role pays for the guards as any other does.
