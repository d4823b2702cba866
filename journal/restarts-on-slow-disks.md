# Restarts on slow disks

The lab's `draw 7105` makes every sync take 260 ms, keeps one acceptor down, and restarts another. P4's five seconds run from that restart.
Locks were held for 5.6 s on a quiet machine and 7.2 s on a busy one, and for 6.5 s at 136a0c2.

We traced the syncs that a start waits for, one after another, before the acceptor opens its socket.

| | before | now |
| --- | --- | --- |
| Pebble puts the archive's new manifest and options in place | 8 | 0 |
| The log makes a segment, copies its last batch there, and replaces its manifest | 6 | 4 |
| The new incarnation is logged | 1 | 1 |

## Options

- **Count an acceptor only once it serves.** That would teach the checker to excuse a slow start, however slow. Not tried.
- **Open the archive beside the log.** Eight syncs would remain, and the replay uses the archive. Not built.
- **Open the archive read-only, and for writing later.** It needs a second place for the lists that are put meanwhile, and two databases
  on one directory during the change. Not built.
- **Let Pebble's Open return before its syncs. Chosen.** They make no data durable, and the owner's log covers everything until the next flush.
  `internal/storage/failstop/opening.go` keeps their order, and makes that flush wait for them. The embedded store gains as much, since it opens its tables in the same way.

With that, and one sync for the new segment's zeros and its copied batch, the draw's slowest transaction took 3.2 s in the first run, on a busy machine.
In ten more runs it took 3.0 to 3.3 s. Draw 52042 restarts all five acceptors on disks as slow, at 10,000 bookings a second. It broke P4 in all six runs at 136a0c2, and now
took 3.5 to 4.9 s in 23 runs.

## What is left

The start's five syncs are followed by those of a ballot, which may have to ask the participants. So there is still a slowness of disk at which
five seconds are not enough. Three of the log's four syncs could run at once, but the log has no goroutines, so that the simulator can replay it.
And if Pebble begins a compaction before its Open has returned, the rest of that Open waits for the disk as it used to.

**Commits.** The choice is in `e1d7384`. The other options were only argued.
