# ops-4104. `status NAME` fails for a stopped shard that never had a slot

**Fixed.** The check of the fix of ops-4003 found it, and that fix caused it.

**Cause.** The acceptors do not know which shards have slots, so the command counts each that they list.

**Fix.** It passes over a shard whose name has been revoked. For any other it cannot be sure, so it still fails, and names that `revoke`.

**Test.** `TestStatusFailsForAShardThatIsDownUntilItIsRevoked` (`cmd/keelwright`).
