# open-5. A writer in the replica role passes some of the reservations' guards

**Open.** Its half about counters was fixed with [limit-9](limit-9-an-adjustment-erased-a-reservation.md).

**Found by** the review of the project's own records.

**Cause.** With `session_replication_role = replica`, PostgreSQL runs no ordinary trigger and checks no foreign key. Such a writer can take a held `Insert`'s key or delete its parent, and the commit then stays held. It can also add a child to a claimed row.

**What could fix it.** `ENABLE ALWAYS` on those triggers, which needs the owner of each table. A held row's parent would need a trigger in place of its foreign key. Neither has been tried.

**Test.** `TestAHeldInsertKeepsItsKeyInEveryReplicationRole` (`store/postgres/reserve`) has a case that is expected to fail.
