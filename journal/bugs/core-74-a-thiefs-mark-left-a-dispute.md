# core-74. A thief's mark could leave a name disputed after the revocation

**How it showed.** In the simulator's seed 3000000031, after a change to the floors. A stolen credential posted a mark that no store had. One real replica called it lost, and the other a fork.
The name stayed disputed after the revocation, so the service was stopped until an operator raised its generation.

**Cause.** A dispute ends when the key of either side is revoked ([core-18](core-18-a-taken-name-outlasts-the-revocation.md)). But a verdict puts a mark under its judge's key, so both sides' keys were the real replicas'.

**Fix.** An acceptor takes word of a fork only while the mark is in the state that shows one (`showsFork`, in `acceptor/marks.go`). Otherwise it is as if the newer board had reached the poster first, which judges again.

**Test.** `TestAThiefsMarkDoesNotSetTheRealReplicasAgainstEachOther` (`internal/protocol/hostile`).

**Cost.** None.

**Attacked** by somebody else. By reading only: a post can reach an acceptor before the state that it blames, and is then not looked at again. But the acceptor whose board showed that state takes it, now or when it reconnects.
Until then the poster either gets no work, or posts again as its count rises.
