# limit-13. Processes of an earlier release are trusted to be gone

**Fixed,** by refusing them. The review of the limits found it in the documents. Each takes a process of `28b0bb78`.

| What could happen | Its test at `3970b333` |
| --- | --- |
| An old client's `Await` confirms a split service from its first shard alone. | That of [open-7](open-7-old-programs-at-a-split.md), which also has the attempt. |
| A key that an old replica saved is kept for an hour instead of a day, so a later retry commits twice. That now takes a time in which no new replica runs. It leaves alone the keys that today's replicas save. | "an old replica keeps a key" |
| An old client reaches no majority once the cluster has moved to six acceptors, and gets errors. | "an old client goes on" |
| An old MariaDB replica cannot finish a new one's part of a plain payload. That stays held until a new replica runs, and `Await` does not confirm it. | "an old replica finishes a part" |

The last three were in `stragglers_test.go` (`verify/e2e/upgrade`), each with a control.

**Cause.** An upgrade's steps tell the operator to stop such processes, and nothing checked that they have stopped.

**What failed, for keys.** An old replica saves a key with no stamp, and dates it by its own rule. In a throwaway trial on PostgreSQL, the column `stamp` had a default that means a day, and the marked test passed.
But a service cannot set that default. `ALTER TABLE` timed out beside one held part, which only a running service can finish, and it was refused to a role with the documented grants. So an `Open` that required it would stop upgrades from `9d016a19` too.
It would also keep an old replica's receipts for a day, and after a rollback nothing would drop those rows.

**What works, for keys.** A replica dates and drops keys only if nobody has advanced the store's clock since its last turn. So whichever started first used to do it all.
An old one has a turn each minute, and today's now have one every 20 s. From 40 s after a new replica has started, the old one always finds the clock changed, and dates nothing.
"a new replica dates an old one's keys" shows that with real processes on PostgreSQL. Before, its key was kept for 0 s beyond the cluster's retention. The cost is two more small transactions a minute for each replica.

A key that an old replica has dated while it ran alone is still kept too briefly. To date those again was only argued: the stamps of `9d016a19` look the same, so each of its keys would be rewritten and kept for a second day.

**Fix.** An acceptor [ends the session](../versions-of-messages.md) of such a client or service, and names it in its log and its status. So an old replica is given no work, saves no key and is asked to finish no part.
It may still date a key that it saved before, if it runs with no newer replica, just as it would have before the upgrade.

**Test.** `TestProgramsFromBeforeTheReleaseAreRefusedAndTheirDataOpens` (`verify/e2e/upgrade`) runs both earlier commits.
