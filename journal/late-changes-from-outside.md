# The last changes, attacked where they meet other features

**Question.** Do the fixes and speed changes between `a8d63392` and `303cef1f` hold beside shards, keys, restores, poolers and an upgrade? Their tester had written none of them. The machine was heavily loaded, so only counts are given.

## Finds

| find | class | state |
| --- | --- | --- |
| [shard-16001](bugs/shard-16001-a-keys-former-owner-had-no-part-in-the-retry.md): With three shards, a lost key committed again. | wrong | fixed |
| [shard-16002](bugs/shard-16002-an-unlisted-key-with-no-copy-commits-again.md): A lost key with no copy in reach commits again until it is listed. Only a guide had said so. | wrong | open |
| [sql-16003](bugs/sql-16003-a-move-made-the-claims-witness-expire.md): A SQL service's third shard would have stopped a day after it was added. | stop | fixed |
| [sql-16004](bugs/sql-16004-harmless-triggers-are-refused-through-a-pooler.md): Some harmless triggers are refused through a pooler. | failure | open |

The procedure of `3970b333` for changing stores waits for an empty fence, which the witness prevents. The changelog now has that step.
Both fixed bugs needed a third shard, and one needed time to pass. They were found by reading, and then shown by tests. Nobody else has reviewed the two fixes.

## What ran and showed nothing

- **Witnesses at a start.** Four replicas asked for the identity at once, 80 times, from the states that a crash between the writes can leave. None failed, in PostgreSQL directly and through PgBouncer, reservations, MariaDB and MySQL. All but reservations used the guide's grants.
- **Witnesses beside `3970b333`.** The rolling upgrade with the acceptors last was extended by 20 seconds after its rollback, and by a second upgrade of every service. Its 914 orders were whole. No claim reached its expiry in that time.
- **A client that outlives every acceptor's disk.** Of 1,600 calls in four clusters, none outlasted its context. In each cluster two took ids of a lost series, and waited until their contexts ended, which for one pair was 70 seconds. A lookup of those got no answer either, and every later call committed.
  So the hang that was seen is a call with no deadline. A group that began on empty disks never calls an epoch of another era invented, and such a loss is beyond the guarantees.
- **Malformed connection strings.** Of 19, one showed its password. In `user= password=secret` the driver takes the second pair for the user's name, as [sql-9006](bugs/sql-9006-a-malformed-connection-string-shows-its-password.md) allows.

## Only read

No lost guard was found in the changes to joined calls, the stamps of profiles, the choice of coordinator, or the acceptor's lists. The same holds for mix-109, lang-10003 and the bound on arriving requests.

## Not tried

- Witnesses across a failover, or beside an old replica that expires claims. Its statements pass over their stamp, by reading.
- The new fixes through an agent or a library, and under load or kills. The shards' tests run their services in one process.
- Two restores in a row with a move between them.
