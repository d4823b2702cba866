# fix-33003. Once a group that lost its disks has retired, a short list is called complete

The review of the rules for keys, on real processes, found it. The short list is in `aeb32630` too.

**How it showed.** One group of two lost all its disks, rejoined and was retired. A store was then restored from an earlier backup. Its list had none of that group's commits and no gap, and their retries all committed again.

**Cause.** Only a group's own acceptors say that it began empty, and its successor does not inherit that. The second commits came with [the rules for keys](../keys-after-a-restore.md), which at first read no copies once a list was complete.

**Fix.** The client and `keelwright key` read the copies whatever the list says.
The search also reads a retired group's founding from the ids of its series, which its successor has. If any is not that of a formatted group, or there is none, the group counts as one that began empty. That leaves a gap unless the backup has a floor in one of those series. To hand the founding to the successor would have taken a new message and a new record.

**Test.** `TestACopyStopsARetryThoughAShortListWasCalledComplete` (`verify/e2e/restore`) and `TestARetiredGroupIsTakenToHaveBegunEmptyUnlessItsSeriesShowOtherwise` (`internal/ops/lost`).

**Cost.** Until the doubt is over, a new key needs an answer from every service of its try, as in `aeb32630`. A group that began on empty volumes looks the same, so it leaves that gap after its retirement too, as it did before it.
