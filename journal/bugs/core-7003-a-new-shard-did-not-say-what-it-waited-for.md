# core-7003. A new shard did not tell the mover what it waited for

**Fixed.** It came with [the rule for names](../a-name-takes-a-wide-quorum.md), and was in no release.

**How it showed.** With one of three acceptors away, `shard add` waited for as long as that lasted, and said only that the new shard's store was "still being checked". So did `shard status`. No slot was closed.

**Fix.** The answer goes on with the reason that the shard's log gives, which names the acceptor.

**Test.** `TestTheMoverIsToldWhichAcceptorANewShardWaitsFor` (`cmd/keelwright`).
