# A replica from before the split

## The problem

The acceptors turn away a replica that does not know of slots. But one may already have a request, and be paused before its first statement. If it goes on after the slot has moved, it holds a part at the old owner.
A held part is a vote, so a coordinator that was cut off commits it, and the row is lost. The first move waited 8 s, which covered only a replica that had a transaction for the database to end.
`TestAReplicaFromBeforeTheSplitHoldsNoPartOnceASlotHasMoved` showed such a part being held in all three databases, for a payload and for work.

## The options

The rule must stop `28b0bb78` too, so it can use only what that release's prepare does. That inserts a row in `keelwright_fence`, and reads its series' floor. Only the last option was built.

| option | why not |
| --- | --- |
| Raise the floors | They are for each series, and an acceptor that is cut off may have opened one that the shard has not heard of. |
| End the replicas' sessions | They connect again. |
| A flag that each prepare reads | The earlier release would not read it. |
| Drop the default of the column `vetoed` | MariaDB and MySQL make one up unless the session's `sql_mode` is strict. |
| **Make that default an expression that fails** | Chosen. A shard gives the value, and every other process relies on the default. No part runs a further statement. |

The `ALTER TABLE` waits for each open transaction that has a fence row. So afterwards every earlier part is held or gone, and the move waits for those that are held.
It runs at the first move, and at a repair. At the start the acceptors may yet refuse the split, and the service must then go on as it was.
It runs beside the order, since in PostgreSQL the order's own work may have a fence row.

The price is a privilege, or one statement for the tables' owner to run, and that other work queues behind each try for up to six seconds ([one was too short](search-of-four-fixes.md)). The store cannot be served without shards again.

## What went wrong

The first expression for MariaDB overflowed for any key. That server tries a default on an empty row, so the statement took effect and also returned the error, and a later rebuild of the table failed. The expression now passes for an empty key.

The test uses today's store without slots, and a bare insert like the earlier release's. It does not run that release's build.
