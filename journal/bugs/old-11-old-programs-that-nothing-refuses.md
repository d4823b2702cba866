# old-11. Nothing refuses some programs of earlier builds, and an earlier repair can have hidden a lost move

**Open.** A review of the record at `aeb32630` found that it was not counted as a bug.

**How it shows.** An outbox relay of 0.1.0 or earlier talks only to its database and its broker, so no acceptor can refuse it. It goes on with that release's bugs, and [the guide](../../docs/guides/upgrading.md) only tells the operator to check. At `aeb32630`, an acceptor or a client of `9d016a19` was not refused either.
If a repair of shards by 0.1.0 has replaced the only record of a lost move, [nothing can find that loss](../names-of-moves.md).

No fix is known.

**Test.** None yet.
