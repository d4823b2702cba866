# fix-33005. A neighbour's floors pass for a backup's, and a lost key commits twice

**Partly open.** The review of the rules for keys, on real processes, found it. It came with [the search from the backup's floors](../keys-after-a-restore.md). `aeb32630` reports a gap here, and a copy stops the retry.

**How it showed.** A service's name was given to a database in which another service already ran. Its last commit was older than the retention, and younger than its key. `keelwright lost` called an empty list complete, and the retry committed again.

**Cause.** The search took a store's floors as proof that it has the service's commits below them, but the neighbour had raised those. The check of receipts stops at the retention, and a copy below those floors was taken for an expired key's.

**Fix.** A store already notes each name that it serves, for each generation. When a word is taken, the service looks for its name's note from an earlier generation. If there is none, it records that with the restore, and the store's floors count as 0 until that list is closed. The search then begins at each series' first epoch, so it reports a gap, and a copy of a key gives *unknown*.
To ask for a note of the very last generation would close more, but would leave a gap after every second restore from one backup.

**What is left.** A note shows that the store once served the name, and not that it did so while each floor rose. So the floors are still trusted if a name goes back to a store that a neighbour has gone on using. By reading, so they are after a restore under a running replica, or if a neighbour is listed before this service has had its word. In each case only commits older than the retention are missed. Each service would need floors of its own.

**Workaround.** Never give a name back to a database that another service has gone on using, and accept the loss of all a store's services before you list any.

**Test.** `TestANeighboursFloorsAreNotTakenForABackups` (`verify/e2e/restore`). Its second case shows what is left, and is marked as expected to fail.

**Cost.** A booking pays nothing. A start with a word reads up to 64 more floors for each name, and usually one or two. A backup that has no such note, or that is more than 32 generations old, gets a gap if the service has commits below its floors.
