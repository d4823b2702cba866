# check-7101. After three of six restarted, an epoch's aborts were presumed by luck

**Fixed.** Found by the audit's `chaos-and-bad-disks-6`. It came with [the rule for restarts](../vouching.md), and was in no release.

**How it showed.** Three of six acceptors restarted, and all six were then up. In two runs of six, a lookup of an id whose first service does not exist had no answer for the rest of the retention ([open-21](open-21-a-lookup-for-no-service-waits.md)).

**Cause.** Five answers are a quorum even if only two of them have not restarted, but their aborts are only presumed. A closing took the first five, so a lost packet or a late connection at one of the three that could vouch made its whole list doubtful.
We inferred that from the restarts in both records, and the story below gives the same symptom.

**Fix.** Such a phase 1 waits up to a second for a member that could vouch (`acceptor/vouchers.go`). What is a quorum has not changed.

**Tests.** The stories of `internal/protocol/half_restarted_test.go`, and the planted bug `first-five-presume`.

**Cost.** After half of an even group has restarted, a closing, or an abort for want of a record, can take a second longer. If that member stays away for longer, the aborts are presumed as before.

**Not the cause.** The same runs had locks of 7.7 s. That is [open-24](open-24-a-noticed-old-disk-loses-its-vote.md), and `3970b333` had locks of 7 to 8 s in four runs of five.
