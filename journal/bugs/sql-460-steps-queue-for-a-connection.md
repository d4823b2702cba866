# sql-460. Steps that queue for one row can be aborted as busy

**Fixed.** Nothing was applied.

**How it showed.** Sixteen separate clients booked one row in steps, at a PostgreSQL store with 16 connections. On three cores that other tests were also using, 2 of 48 bookings were aborted with "no room for more open work". With those cores to itself, all committed.

**Cause.** Eight waiters for the row had all the connections that first calls may take. The other eight waited at most half a second for one, although the line was moving. Those of different credentials also raced for it, so a newcomer could go first.

**Fix.** First calls go in the order of their coming, whatever their credentials. While fewer than 24 wait, they do so for as long as one is let in every half second, and for at most two seconds.

**Tests.** `TestClientsThatQueueForOneRowAreLetInOneAfterAnother` (`store/internal/sqlwork`), and `TestCallersWhoWantTheSameRowsAllCommit` (`store/postgres`).
