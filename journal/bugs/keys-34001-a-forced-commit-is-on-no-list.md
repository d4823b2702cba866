# keys-34001. A forced commit is on no list

**Open.** It was found by reading, and [the first design of the list](../whole-books.md) had noted it. `TestAForcedCommitIsListedOrLeavesAGap` (`verify/e2e/restore`) shows the short list, and is marked as expected to fail.

**How it shows.** A majority of the acceptors restart on old disks, and an abort is presumed. An operator forces the transaction to commit, and one of its stores is then restored to before that. `keelwright lost` calls its list complete without that part, and the transaction's key is free.

**Cause.** A forced outcome is told to the services, and changes no closed epoch. If the epoch was dropped or never closed, the list has a gap. If it closed with the abort presumed, nothing marks it.

**What would close it.** The acceptors would keep each forced commit for the retention, and the search would ask the store about those too. To call every epoch with a presumed abort a gap would leave one after every blackout.

**Workaround.** Take a new backup of each of its stores after you force a commit.
