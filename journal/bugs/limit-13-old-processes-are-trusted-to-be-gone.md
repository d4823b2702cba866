# limit-13. Processes of an earlier release are trusted to be gone

**Open.** The review of the limits found it in the documents. Each takes a process of `28b0bb78`.

| What can happen | Marked test |
| --- | --- |
| An old client's `Await` confirms a split service from its first shard alone. | That of [open-7](open-7-old-programs-at-a-split.md), which also has the attempt. |
| A key that an old replica saved is kept for an hour instead of a day, so a later retry commits twice. It leaves alone the keys that today's replicas save. | "an old replica keeps a key" |
| An old client reaches no majority once the cluster has moved to six acceptors, and gets errors. | "an old client goes on" |
| An old MariaDB replica cannot finish a new one's part of a plain payload. That stays held until a new replica runs, and `Await` does not confirm it. | "an old replica finishes a part" |

The last three are in `stragglers_test.go` (`verify/e2e/upgrade`), each with a control.

**Cause.** An upgrade's steps tell the operator to stop such processes, and nothing checks that they have stopped.

**What failed, for keys.** An old replica saves a key with no stamp, and dates it by its own rule. In a throwaway trial on PostgreSQL, the column `stamp` had a default that means a day, and the marked test passed.
But a service cannot set that default. `ALTER TABLE` timed out beside one held part, which only a running service can finish, and it was refused to a role with the documented grants. So an `Open` that required it would stop upgrades from `9d016a19` too.
It would also keep an old replica's receipts for a day, and after a rollback nothing would drop those rows.

**Only argued.** Today's replicas could mark their stamps, and date any other key again. That helps only if one runs within the hour. It would rewrite every key of `9d016a19`, whose stamps look like the old ones, and keep each for a second day.

The last two rows give no wrong answer, and their fixes have not been tried. `retire` could refuse while old clients are connected, and the new XA names could wait for a new format of the tables.
