# core-7002. Two disks that lose their last writes leave no room for another bad one

**Open,** since a fix is left to try: the emptied disk need not be counted. It had been called a limit, which the table of sizes had overstated. It is a case of [core-8](core-8-more-than-f-old-disks.md), and `3970b333` survives neither history.

**How it showed.** The table gave an even group two disks that lose their last writes, and said that an empty disk is not one of those.

- With six acceptors, AD loses an abort that had outbid B's commit, and that one service has carried out. ADBE rightly waits. Then C comes back empty while F is away.
  It counts as [the one more member](../vouching.md#the-rules), so no service is asked, B's commit is adopted, and the transaction is split. With whole disks at AD it is not.
- With four acceptors, two such disks changed no answer in three power cuts on real processes. But once both were noticed, 5,153 lookups said *unknown* with every process up, since half of the group was lost.

**Cause.** The argument for one more member counts an empty disk as one of the two bad ones.

**Why it stays.** Not to count that disk would keep the older epochs open for ever once two members have restarted and a dead zone is replaced, which takes no bad disk but that zone's.
To count it only in closings would not help, since a closing adopts the same commit. Neither was built. The guarantees now give both conditions.

**Test.** `TestALostZoneRevivesNoCommitBesideAnEmptiedDisk` (`internal/protocol`), which is expected to fail.
