# fix-33003. Once a group that lost its disks has retired, a short list is called complete

**Partly open.** The review of the rules for keys, on real processes, found it. The short list is in `aeb32630` too.

**How it showed.** One group of two lost all its disks, rejoined and was retired. A store was then restored from an earlier backup. Its list had none of that group's commits and no gap, and their retries all committed again.

**Cause.** Only a group's own acceptors say that it began empty, and its successor does not inherit that. The second commits came with [the rules for keys](../keys-after-a-restore.md), which at first read no copies once a list was complete.

**Fix.** The client and `keelwright key` read the copies whatever the list says.

**What is left.** The list is still short, and such a key commits again if it has no copy. The successor would have to inherit the founding. Take new backups after a group has lost its disks.

**Test.** `TestACopyStopsARetryThoughAShortListWasCalledComplete` (`verify/e2e/restore`). None shows the short list.

**Cost.** Until the doubt is over, a new key needs an answer from every service of its try, as in `aeb32630`.
