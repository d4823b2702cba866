# check-35004. Beside a disk without the record, a service that restarts takes no work

**Open.**

**How it showed.** [The review of the checks that changed since `aeb32630`](../review-of-changed-checks-since-aeb32630.md) found that the audit and the simulator excuse this wait, and that no known issue had it.
A service starts or fails over while a member of a group is away, and the remaining majority includes a disk that is new, was found to be old, or has regained its seat. The service refuses new work until one more member is back. No lock waits, and a service that was already running goes on.

**Cause.** The wait came with [the rule that only a member that has the record counts in a store's check](../who-has-the-record.md). The absent member may be the only one that knows of a commit which the store has lost. To count the other two served backups, and keys committed twice ([lead-28003](lead-28003-an-empty-disk-counted-in-a-check.md)).

**A fix** would need some other witness that the store is current, as in the leads of [record-1007](record-1007-a-restart-waits-for-every-group.md). None was tried.

**Test.** `TestAServiceThatRestartsWorksBesideAnEmptyDiskWhileAMemberIsAway`, which is expected to fail. The audit excuses the wait in `awaitsRecord`, and the simulator counts it as `record.RecordsAwaited`. Neither reports it under this id yet.
