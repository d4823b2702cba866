# sql-5105. `status` called a restored shard well while its guard was waiting

**Fixed.** The check of the fix of [ops-5003](ops-5003-a-restored-shard-was-ready-unguarded.md) found it. That fix had missed it.

**How it showed.** An `ANALYZE` kept the guard waiting. `status NAME` exited 0 for 22 s, in which plain inserts for any slot were confirmed.

**Cause.** The shard noted its doubt only after that wait.

**Fix.** It notes it before. The acceptors hear of it with the next review of the store, which comes twice a second.

**Test.** `TestAShardThatJoinsAnotherClusterServesNothingUntilItIsRepaired` (`cmd/keelwright`).
