# core-5102. Beside a revoked shard, `status NAME` failed whenever `pause` would

**Fixed.** The check of the fix of [ops-5006](ops-5006-status-passed-a-revoked-shard.md) found it, and that fix caused it.

**How it showed.** It failed during a healthy move, with one of two groups down, and for a service of `9d016a19`.

**Cause.** It ran the whole of a pause's survey, to learn one number.

**Fix.** It takes that number from each shard through any acceptor, also during a move. A service of `9d016a19` gives none, so the command still fails, and says to upgrade it.

**Test.** `TestOnlyARevokedShardWithNoSlotsIsLeftOut` (`cmd/keelwright`) stops that second group.
