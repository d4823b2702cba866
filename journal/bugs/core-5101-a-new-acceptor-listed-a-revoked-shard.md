# core-5101. After `add` or `replace`, `status NAME` failed for a revoked shard

**Fixed.** The check of the fix of [ops-5006](ops-5006-status-passed-a-revoked-shard.md) found it. The fix of ops-4003 caused it.

**Cause.** A new acceptor's profile was given every listed service, revoked ones too. It had no key for that name, and so took the shard for one that is down.

**Fix.** Revoked services are left out of new profiles. A shard that an acceptor has never met is judged by its slots, as a revoked one is.

**Test.** `TestOnlyARevokedShardWithNoSlotsIsLeftOut` (`cmd/keelwright`) adds a group.
