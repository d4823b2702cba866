# ops-3003. A move that was refused left its copy, and no pause could begin

**Fixed.** The search of the operator's tools found it.

**How it showed.** `shard add` stopped because a shard was of an earlier release. Every later `pause` said to let it finish first.

**Cause.** A refusal ended the command before its next survey, which is what clears a copy away.

**Fix.** After any refused move the command makes one more round, of at most ten seconds, in which it only clears up. It says so if that fails. The command of `9d016a19` still leaves its copy, which `shard repair` removes.

**Test.** `TestAMoveThatIsRefusedLeavesNoCopyToHoldUpAPause` (`verify/e2e/shards`).

**Cost.** None.
