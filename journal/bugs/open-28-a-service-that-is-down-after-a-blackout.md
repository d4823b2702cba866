# open-28. After a majority has restarted, a service that is down keeps the others' locks

**Open.** Found by the audit. `TestAServiceThatIsDownAfterABlackoutKeepsNoLockOfAnother` (`internal/protocol`) shows it.

**How it showed.** The last audit excused 303 such locks.

**Cause.** [No acceptor can vouch](../silence-is-not-an-abort.md) that it has not lost a commit, and the absent service may have applied one.

An even group also waits so while only a bare majority is in reach and two of those have restarted, [for the same reason](../vouching.md#what-it-costs). Any other member that returns ends that wait.

**Not yet tried.** We know of no way that keeps the safety against silently old disks.
