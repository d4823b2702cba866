# core-4104. On a slow disk, the embedded store's tickets used up the lease

**Fixed.** The attempt to break the fix of [limit-15](limit-15-a-used-ticket-at-another-replica.md), which caused it, found it.

**How it showed.** With syncs of 400 ms and four joined calls in each transaction, none of 60 committed.

**Cause.** Each call waited for its ticket's sync before its handler ran.

**Fix.** The sync goes on beside the handler. The try's vote still follows it.

**Test.** `TestATicketWaitsForNoSync`.

**Cost.** A crash can forget the tickets of tries that had not voted, as in PostgreSQL.
