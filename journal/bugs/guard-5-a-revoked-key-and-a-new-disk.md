# guard-5. A revoked acceptor's key worked again through a new disk

**Open.** [The guarantees](../../docs/concepts/guarantees.md#assumptions) state it. It remains if the acceptor has lost everything but a profile from before the revocation.

**How it showed.** An acceptor rejoined with an empty disk, and met the thief first. It passed on the thief's claim that another had been replaced, and that one stopped for good.

**Cause.** The list was only on the lost disk. The acceptors' profiles in the cluster's folder were never given it.

**Fix.** They are now, and the runbook rejoins with that profile. An acceptor also [saves revocations beside its profile](limit-3-a-restart-forgot-revocations.md), so an old profile that outlasts the data directory does no harm.

**Tests.** `TestARevokedAcceptorsKeyCannotReachTheGroupThroughANewDisk` (`internal/server`). Its case with a new machine and an old profile is marked.

**Cost.** None.

**Why the rest has no fix.** An acceptor with an empty disk and a profile from before the revocation knows nothing of it. To that acceptor the thief is a member, and the two are a majority that P4 requires to decide. Waiting for every member instead would freeze locks after one lost disk and one crash. Having `rejoin` fetch the list from those that answer would narrow the window, but not in this history, where only the thief answers.

**A second reading** found that the argument covers only the rejoined acceptor. The others take its word for a replacement, and could demand the authority's signature instead. That has not been tried, so the bug is open.
