# case-1002. After a move, a key's newer event is published before its older ones

**Open.** The search by use cases found it.

**How it showed.** With a backlog at the old shard, the new shard's event came first.

**Cause.** Each shard has its own outbox and relay, and a move waits for neither.

**What is left.** A move could wait for the source's earlier events, but one stuck event would then stop it. Moving the events needs each to name its slot. Neither has been tried.

**Test.** `TestAKeysEventsKeepTheirOrderAcrossAMove` (`verify/e2e/shards`).
