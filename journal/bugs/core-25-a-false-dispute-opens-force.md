# core-25. A false dispute lets `force` overrule a saved abort

**Open.** The fix of [core-8](core-8-more-than-f-old-disks.md) caused it.

**How it showed.** A client was told *aborted*, and one service applied its part all the same. Two acceptors restarted, with whole disks. The other service then kept its locks, and `force --commit` had it apply its part. Before, it discarded the part, and `force` was refused.

**Cause.** After a majority has restarted, one service's word makes an abort disputed, and `undecidable` takes any dispute for a lost outcome. A list does not say whether an abort was saved or only presumed.

**Test.** `TestAServiceThatDisputesASavedAbortCannotHaveItForced` (`internal/protocol`), which is expected to fail.

**Why core-8's fix stays.** That bug split transactions with no liar and no operator. To refuse `force` for every dispute would leave a true one no way to commit.

**Not tried.** Lists could name the aborts that were saved, so that those are never disputed. Meanwhile the command's help says to ask the client first, which is no fix.
