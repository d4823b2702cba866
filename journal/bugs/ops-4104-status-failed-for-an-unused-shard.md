# ops-4104. `status NAME` fails for a stopped shard that never had a slot

**Fixed.** The check of the fix of ops-4003 found it, and that fix caused it.

**Cause.** The acceptors do not know which shards have slots, so the command counts each that they list.

**Fix.** It still refuses, since it cannot be sure, and now names the `revoke` that removes an unused shard. The search had revoked the shard's file, after which it was still listed four seconds later.

**Test.** `TestStatusFailsForAShardThatIsDownUntilItIsRevoked` (`cmd/keelwright`).
