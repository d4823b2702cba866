# report-7. Beside an old snapshot, the relay slowed with every event that it had sent

**Fixed.**

**How it showed.** In PostgreSQL, successive bursts of 40,000 events took 5, 10 and 36 s while another transaction kept a snapshot.

**Cause.** Each poll began at the start of the table, and visited every deleted row that the server had to keep.

**Fix.** [A cursor](../outbox-cursor.md), and the relay's reads turn sequential scans off.

**Test.** `TestARelaysPollsPassOverDeletedAndStuckEventsInPostgreSQL` counts the rows that the server reads.

**Cost.** One write and a few readings of the table of locks for every 4,096 events.
