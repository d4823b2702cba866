# fix-33102. Python's check of a pool kept a notification back until the next

**Fixed. A fix caused it:** that of [lead-28007](lead-28007-a-librarys-pool-on-a-copy-took-writes.md), in `7cb58c54`. The attack on that fix found it, on real processes.

**How it showed.** A worker looped over `notifies()` on a connection of the lent pool. A notification that came while it worked was delivered only with the next, so the last of a burst waited for ever.

**Cause.** The check ran before every wait on an idle connection, and read the notification into libpq's queue. psycopg waits for the socket before it looks there. A shard's `awaitGuard` did the same.

**Fix.** Neither statement runs before `notifies()`, which sends nothing, and that first takes what is in the queue. What a check reads after a statement goes to the handlers, as if it had come during the statement.

**Test.** `test_the_check_keeps_no_notification_back`, which failed before.

**Cost.** None.
