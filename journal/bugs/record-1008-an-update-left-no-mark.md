# record-1008. A backup that lacked any number of updates was served

**Open.** What remains is the last five seconds before a crash, which `TestABackupThatLacksAnUpdateIsRefusedAfterACrash` shows. The rest is fixed.

**How it showed.** The outside check of clients' records emptied an account by `Update`, and restored a backup thirty seconds later.

**Cause.** Only transactions raised the mark.

**Fix.** An idle process raises it every five seconds, and every process once more as it stops. That covers plain SQL too, which a hook in `Update` would not. The last five seconds before a crash, and writes while the service is not served, leave no record, and the guarantees say so.

No check can find the loss of plain SQL, or of a write while the service is not served: the backup and the acceptors are the same whether or not it was made. A served `Update` could wait until a majority had a later mark. That was not built, since it would make a write to one store fail whenever the acceptors are away.

**Tests.** `TestABackupOfAServiceWithoutTransactionsIsRefused`, `TestABackupThatLacksAnUpdateIsRefusedAfterACleanStop`, and the planted bug `idle-mark-not-raised`.

**Cost.** A synced write every five seconds. A copy of an idle store, or a standby that has stalled, needs a word even if it lacks only marks.
