# A thin path for plain statements in PostgreSQL

**Problem.** At `3970b333` joined calls had 0.18 of their floor's rate, where DTM has 0.28. A joined part of two statements took 19 in all, and its vote read the server's whole table of locks, to find an advisory lock for the session.
Every part also had its session checked and reset. All of that guards against SQL that few applications have.

**Now a part is spared those guards if a reading of the catalog shows that it has no need of them, and its session shows that the reading still holds.**

## What a prototype showed

It trusted a reading that could be a second old, and refused whatever was not plain. Its gains are in rate, for one change alone, on eight cores of a busy machine. Gains under 1.2 are within the noise.

| change | rate | CPU |
| --- | --- | --: |
| Read the table of locks only if the work could have such a lock | 1.3 to 1.5 | −10% |
| That, and no guard row, savepoint, check or reset, with a late opening | 1.3 to 1.5 joined; 1.1 to 1.4 in `Commit` | −22%; −11% |
| Send the opening with the first statement | noise | −3% |
| Outcomes in batches | none, since each `COMMIT PREPARED` flushes for itself | |
| Half the pool, or a shared key in place of signatures | none | |
| A lock time-out of 300 ms on hot rows | lost a third | |
| Eight bookings in one transaction | 2.2, but one decline aborts them all | |

## Catching a migration

A trigger that is made after the reading can take the lock, or leave a setting for the next part. These were the ways to notice that. Only the last was built.

| option | why not |
| --- | --- |
| Have operators run migrations in a pause. | Nothing would enforce it. |
| Read the catalog's version at each vote. | It scans nine tables, and grows with the schema. It misses code that comes and goes. |
| Keep a prepared statement that depends on the work's tables, and see whether the server has planned it again. | It needs those tables' names from the text, and misses new functions, casts and domains. |
| Compare the session's own counts of catalog reads. | Chosen. Reservations already count their reads of routines. |

A session runs code only from its caches. The server drops an entry when its row changes, and counts the blocks that it reads to load one. So if the counts have stood still since before a reading began, all that the session has run is in that reading.
That costs six lookups in memory at each end of a part. If they have moved, the vote reads the table of locks after all, in the same statement, and the reset follows in another round trip. So autovacuum, which also drops entries, fails no vote.
Only new code that changes the role or the search path makes a conflict. The argument is in `store/postgres/caches.go`.

**What we got wrong on the way.**

- We first compared the counts only within a part. But the next part finds the new code in the cache. So a session that has loaded anything waits for a newer reading, which eight such parts bring forward.
- The server clears the counts between transactions, so a load and a clearing look like nothing. The fence's own count shows a clearing, since every opening reads it.
- The driver has a new statement parsed before the opening is sent. The store counts its writes to the socket to see that.
- A renamed table did not change the catalog's version. To add `pg_class` to it made work of several transactions read that at each vote, which the agent's cost test caught. It is now a second version, which is read only for a session that waits.

**A lent session** also runs the application's SQL between two loans. Each loan leaves its counts in a setting of the session's, and the next compares them. They are cleared once a second, so a busy session does without the thin path for about a twentieth of the time, and one that is lent less than once a second always does.
A plain loan no longer notices an advisory lock that the application had left on the connection before. It neither uses nor releases that.

**What is left open.** The server shows a migration's commit a moment before it tells other sessions to drop their entries. A whole reading and the start of a part would have to fit in that moment, and the migration must be one that removes such code.
A shard's vote reads the catalog for its guards, so it never takes the thin path.

## What was kept

The prototype had 9 statements and 4 round trips for a joined part. This has 12 and 5.

- *The guard row* is also what shuts old replicas out of a shard, and how a review knows a stalled session. With it, no work ever has to take its guards late.
- *The savepoint and its release.* Without one, a failed statement ends the whole transaction at once, and frees the lock by which other replicas know that the work is here.
- *`DISCARD SEQUENCES`* keeps `lastval` from giving another part's id, and cannot be sent later without losing the part's own.
- *The opening's round trip.* [The ticket](postgres-tickets.md) must be durable before the handler runs, so a call over HTTP has that round trip anyway.

## Results

These are for a part of two statements, from `TestAPartOfTwoStatementsCostsNoMoreThanItDid`.

| interface | statements before | after |
| --- | --: | --: |
| a handler, or steps | 12 | 9 |
| joined, in one database transaction | 16 | 12 |
| joined, as separate statements | 21 | 17 |
