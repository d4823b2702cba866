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

**The agent does without it.** A lent session also runs the application's SQL between two loans. We had each loan leave its counts in a setting for the next to compare (`107aef0f`), and that gained nothing: see `node-joined` below.
We had guessed that a session would miss the thin path for a twentieth of the time. But the server clears its counts once a second, and a lent session has only a few loans in that time.
In a profile with it, at 42 bookings a second, the table of locks still took 3% of all the CPU, the list of sessions 3%, and planning 3%. The agents and the services took 59%. It is removed.

**What is left open.** The server shows a migration's commit a moment before it tells other sessions to drop their entries. A whole reading and the start of a part would have to fit in that moment, and the migration must be one that removes such code. It was later shown, and closed: see [lead-28010](bugs/lead-28010-the-thin-path-missed-a-stalled-migration.md).
A shard's vote reads the catalog for its guards, so its work does not take the thin path.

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

These are bookings a second from `verify/versus -rate x32 -warmup 1500ms -log-size 256`, on a machine of 32 cores that ran nothing else. Four copies ran side by side on eight cores each, with one disk.
The builds ran in turn, three times each: `6ad06e90`, and `ecb9b950`, which has this and [the tickets](postgres-tickets.md). A share is the median of the three runs' ratios to the floor.

| system | before | after | share before | share after | target |
| --- | --- | --- | --: | --: | --: |
| `floor-prepared` | 1,688, 1,794, 1,894 | 1,578, 1,974, 2,066 | | | |
| `commit` | 781, 774, 856 | 750, 836, 823 | 0.45 | 0.42 | 0.54 |
| `floor-http` | 1,302, 1,367, 1,396 | 1,183, 1,428, 1,544 | | | |
| `steps` | 487, 522, 502 | 506, 538, 604 | 0.37 | 0.39 | 0.45 |
| `joined` | 262, 262, 285 | 347, 366, 370 | 0.20 | 0.26 | 0.38 |
| `reserve-joined` | 399, 390, 426 | 439, 469, 487 | 0.31 | 0.33 | 0.45 |
| `floor-http`, with `-delay 500us` | 708, 699, 731 | 592, 757, 814 | | | |
| `joined`, with that | 186, 208, 198 | 242, 268, 252 | 0.27 | 0.35 | 0.42 |
| `node-joined` | 108, 130, 116 | 126, 120, 116 | | | |

**Joined calls gained a third, and every target is still missed.** A joined booking's CPU fell from 26.3 to 19.3 ms, and the server's share of it from 13.4 to 8.6.
`commit` gained nothing that shows, though it lost three statements of twelve: they were cheap ones. Steps gained 7%, which is within the noise.

The thin path alone was timed only once, with 16 callers on four cores of a busy machine. A joined booking's CPU fell from 25.7 to 22.5 ms, and the server's from 11.9 to 9.5. The tickets' gain in `reserve-joined` is theirs alone.

**What is left.** A profile of `joined` with the thin path, before the tickets moved, was flat. The server had 43% of the CPU, of which running statements was 10 points, flushes 5 and starting statements 4. In the services, Go's scheduler and its monitor took 10 points, and the ticket's check 2.
Each round trip wakes two processes, and a joined part has five, an HTTP call and a signature, where its floor has no vote and no outcome.
