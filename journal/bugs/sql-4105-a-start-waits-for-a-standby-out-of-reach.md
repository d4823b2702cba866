# sql-4105. A PostgreSQL service that starts keeps its held parts' locks while no standby counts

**Open.** The fix of [limit-11](limit-11-a-standby-that-does-not-apply.md) caused it, and the attack on that fix found it. That is kept, since limit-11 lost votes.

**How it showed.** Both standbys were sound, but rejected the service's role. The service restarted, and its parts stayed held until it could connect again. It logged why. A replica that was already running freed them within four seconds.

**Cause.** As in [sql-3103](sql-3103-a-start-waits-for-a-standby-that-is-behind.md), each answer that a start needs waits for a standby that counts.

**Rejected.** To take the primary's word for all but votes, while a standby cannot be asked. Such a standby looks the same with `fsync` on or off, and a veto or a floor could then be lost with it.

**Test.** `TestAHeldPartIsFoundWhileTheStandbyCannotBeAsked` (`store/postgres`), which is marked as a known bug.
