# ops-5002. A PostgreSQL shard confirmed another shard's rows in the replica role

**Fixed.** The outside search of the operator's tools found it.

**How it showed.** A loader with `session_replication_role = replica` inserted 40 rows at the first shard. No shard served 19 of them, and no command named them.

**Cause.** The guard was an ordinary trigger, which that role does not run.

**Fix.** The store enables it for every session. Only a table's owner can, so any other role gives the owner's statement, and the guard counts as missing until that has run.

**Test.** `TestAPostgresShardRefusesAnotherShardsRowInTheReplicaRole` (`verify/e2e/shards`).

**Cost.** That statement, without which no slot moves and a new shard does not start. Adding a guard locks its table twice. A logical subscriber that has the guard must also copy `keelwright_claim`.
