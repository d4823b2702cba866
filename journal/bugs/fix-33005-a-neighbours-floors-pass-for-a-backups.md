# fix-33005. A neighbour's floors pass for a backup's, and a lost key commits twice

**Open.** The review of the rules for keys, on real processes, found it. It came with [the search from the backup's floors](../keys-after-a-restore.md). `aeb32630` reports a gap here, and a copy stops the retry.

**How it shows.** A service's name is given to a database in which another service already runs. Its last commit is older than the retention, and younger than its key. `keelwright lost` calls an empty list complete, and the retry commits again.

**Cause.** The search takes a store's floors as proof that it has the service's commits below them, but the neighbour raised those. The check of receipts stops at the retention. Copies are now always read, but by reading that does not help, since one below those floors is taken for an expired key's.
By reading, any floor that rose without the commits does the same beyond the retention.

**What would close it.** Floors would count only in a store that has a mark of this service's earlier generation.

**Workaround.** Give a name only to a database that no other service uses, or hold back retries of older keys until they would have expired.

**Test.** None yet.
