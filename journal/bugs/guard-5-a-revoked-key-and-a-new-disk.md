# guard-5. A revoked acceptor's key worked again through a new disk

**A limit,** stated in [the guarantees](../../docs/concepts/guarantees.md#assumptions). Its test now stops at the bound, and has no mark. It remains if the acceptor rejoins with a profile from before the revocation.

**How it showed.** An acceptor rejoined with an empty disk, and met the thief first. It passed on the thief's claim that another had been replaced, and that one stopped for good.

**Cause.** The list was only on the lost disk. The acceptors' profiles in the cluster's folder were never given it.

**Fix.** They are now, and the runbook rejoins with that profile.

**Tests.** `TestARevokedAcceptorsKeyCannotReachTheGroupThroughANewDisk` (`internal/server`). Its case with an old profile is expected to fail.

**Cost.** None.

**Why the rest has no fix.** An acceptor with an empty disk and a profile from before the revocation knows nothing of it. To that acceptor the thief is a member, and the two are a majority that P4 requires to decide. Waiting for every member instead would freeze locks after one lost disk and one crash.
