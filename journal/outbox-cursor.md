# Where the relay's pass begins

**Problem.** Every pass began at the start of the outbox, since transactions commit in another order than they take their numbers in. So it read each stuck event
([report-8](bugs/report-8-stuck-events-delayed-the-others.md)), and PostgreSQL visited each deleted row that an old snapshot kept ([report-7](bugs/report-7-the-relay-slowed-beside-an-old-snapshot.md)).

The first three options were only argued.

| option | why not |
| --- | --- |
| Pass every number that has no mark. | An event with no key has none, and any other gets its mark a moment after its number. |
| Remember the numbers that have not been seen, and give each up after a while. | Each abort leaves one for good, and to give it up by a clock could send a key's events out of order. |
| Move a stuck line's events to another table. | It changes the format, and a relay of `3970b333` would send the line's next event first. |
| Wait for whoever has the table's lock, and have the server leave out the stuck lines. | Chosen. |

A transaction locks the table before it takes a number. So once all have ended that had the lock just after a number was seen, nothing up to that number can still commit. `outbox/cursor.go` has the rest of the argument.
The cursor is only in the relay's memory, and a new relay reads the table once from its start.

**What we got wrong.** The cursor first moved only when more numbers were decided. After a burst they all are long before their events are sent, so it stayed behind 16,000 deleted rows. It now moves after each batch's worth of deletions too.

**What is left.** MariaDB and MySQL have no cursor, since an ordinary user cannot see those locks. Their server passes over the stuck rows, but no longer sends them. Stuck events with no key, and lines beyond the first 2,000, are still read.
One stuck event keeps the cursor for retries where it is, and a transaction that has added an event and stays open keeps both. If an operator sets the sequence back without a `TRUNCATE`, and the relay does not see that ([sql-9002](bugs/sql-9002-events-waited-after-a-sequence-was-set-back.md)), events wait for up to a minute, and may then be out of order.
