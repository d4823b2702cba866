# record-1008. A backup that lacked any number of updates was served

**Fixed.**

**How it showed.** The outside check of clients' records emptied an account by `Update`, and restored a backup thirty seconds later.

**Cause.** Only transactions raised the mark.

**Fix.** While its service is served, `Update` returns only once a majority has synced a mark that was raised after it (`participant/outside.go`). For other writes, an idle process raises its mark every five seconds, and every process once more as it stops.

An acceptor used to answer a count before it had synced that, and took ten posts a second from a session. So such a post says that a write waits for it, in a last byte that `9d016a19` does not read. An acceptor of that release makes updates slow, and can lose the count in a power cut.

**What no check can find.** Take a backup, and let the service crash. In one history the application had made a write by plain SQL, or by an `Update` while nothing served the store. In the other it had not. The backup and the acceptors have the same bytes in both, and the second is a plain crash, which must need no operator.

**Tests.** `TestABackupThatLacksAnUpdateIsRefusedAfterACrash`, `TestABackupIsRefusedOnceAWriteOutsideTransactionsIsOnRecord` and `TestABackupOfAServiceWithoutTransactionsIsRefused`. The planted bugs are `idle-mark-not-raised` and `update-recorded-unsynced`.

**Cost.** A served `Update` takes a round trip and an acceptor's sync more, which concurrent ones share. It waits while no majority is in reach. An idle process makes a synced write every five seconds, so a copy of an idle store needs a word even if it lacks only marks.
