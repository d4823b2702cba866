# limit-13. Processes of an earlier release are trusted to be gone

**Open.** The review of the limits found it in the documents. Each takes a process of `28b0bb78`. The first has the marked test of open-7. The others have none, and their fixes have not been tried.

| What can happen | What could fix it |
| --- | --- |
| An old client's `Await` confirms a split service from its first shard alone; see [open-7](open-7-old-programs-at-a-split.md). | Nothing that a shard can see tells it from a client of `9d016a19`. |
| An old client is refused once the cluster has moved to six acceptors. | `retire` could refuse while old clients are connected. |
| An old MariaDB replica cannot finish a new one's parts. | The XA name could have a format version. |
| An old replica keeps keys for an hour instead of a day, so a retry can commit twice. | The store could refuse to let it drop a key early. |

**Cause.** An upgrade's steps tell the operator to stop such processes, and nothing checks that they have stopped.
