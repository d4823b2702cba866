# sql-3103. A service that restarts keeps a committed part's locks while its standby is behind

**Open.** The attack on the fix of [sql-8](sql-8-held-parts-stop-a-standby.md) found it, and that fix caused it. It is kept, since sql-8 lost commits.

**How it showed.** A backup had locked the only MariaDB standby, and the service's only replica restarted. A committed part stayed prepared until the backup ended. A replica that is already running frees it in about a second.

**Cause.** A replica that starts reads the store's identity and its held parts, and each answer now waits until a standby has applied a ticket. They have always waited for a standby that is away.

**Not yet tried.** Let those two answer once the standby has received the write. But the acceptors forget outcomes on the strength of what `Held` leaves out, so that answer would first have to be split in two.
Nor would those two be enough. A start also reads its marks by `Recover`, to learn that the store is its cluster's, and a review raises floors first. Each would need a second, weaker form that nothing else may use, and one mistake there would bring sql-8 back.

**Test.** `TestAHeldPartIsFoundWhileTheStandbyIsBehind` (`store/mysql`), which is marked as a known bug.
