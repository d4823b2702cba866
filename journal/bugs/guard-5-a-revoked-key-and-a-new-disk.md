# guard-5. A revoked acceptor's key worked again through a new disk

**Partly open.** [The guarantees](../../docs/concepts/guarantees.md#assumptions) state it. It remains if the acceptor has lost everything but a profile from before the revocation, and no peer that knows better answers either `rejoin` or its first start.

**How it showed.** An acceptor rejoined with an empty disk, and met the thief first. It passed on the thief's claim that another had been replaced, and that one stopped for good.

**Cause.** The list was only on the lost disk. The acceptors' profiles in the cluster's folder were never given it.

**Fix.** They are now, and the runbook rejoins with that profile. An acceptor also [saves revocations beside its profile](limit-3-a-restart-forgot-revocations.md), so an old profile that outlasts the data directory does no harm.

With an old profile on a new machine, the thief could still connect before any peer had sent its list. Now `rejoin` asks every acceptor in the profile for that, and so does a new disk before its first session, which covers `--rejoin-if-empty` (`internal/admin/peers.go`). An acceptor of `9d016a19` does not answer that question.

**Tests.** `TestANewDiskAsksForRevocationsBeforeItsFirstSession` and `TestARevokedAcceptorsKeyCannotReachTheGroupThroughANewDisk` (`internal/server`). The second's case with a new machine, an old profile and no honest peer is marked.

**Cost.** While a peer is silent, `rejoin` takes two seconds, and a new disk's first start one more.

**Why the rest has no fix.** An acceptor with an empty disk and a profile from before the revocation knows nothing of it. To that acceptor the thief is a member, and the two are a majority that P4 requires to decide. Waiting for every member instead would freeze locks after one lost disk and one crash.

**A second reading** found that the argument covers only the rejoined acceptor. The others take its word for a replacement, and could demand the authority's signature instead. That has not been built. It would not close the hole, since a member also passes on the thief's lists of outcomes, which no authority signs.
