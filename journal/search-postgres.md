# A search of the faster PostgreSQL stores and the agent

The vote became one round trip, rosters were abbreviated, the agent lost messages and clients began to take turns. This search read those changes for wrong answers.

## Found

**An abort deleted another's row.** A part claimed a key, the table or its partition was dropped and made again, and a second part claimed the key and committed. The first one's abort then deleted that row.
Takes had just been given an origin for the same reason. The rule now covers both: a use is undone only in the table where it was made (`TestAnAbortDeletesNoRowFromAnotherTable`).
The price is that a claim which was copied to a new table while it was held, and then aborts, waits for an operator. A claim that an earlier release saved has no origin.
The same within one table is [sql-470](bugs/sql-470-an-abort-after-a-change-in-place.md).

**Checked votes went one at a time.** A vote with a long roster, or with a setting to check, kept its turn at `pg_locks` through all its round trips and flushes, and then published nothing.
So each of the others waited for up to 200 ms, and made its own reading. Now the first round trip publishes it (`TestVotesWithLongRostersShareAReadingOfTheLocks`).
Each survey also read the table twice, since it allowed for one lock of the store's where a vote has two. Neither gain was timed.

## What held

- **Cancels and lost sessions during votes.** For 35 s, six callers voted while their statements were cancelled and their sessions ended at random. A third had long rosters.
  All 2,974 votes for a part were held, and so were 6 that had reported an error, as the contract allows. None of 749 with a lock for the session was held. The count of rows was exact, and no lock or prepared transaction was left.

These were only read:

- **Abbreviations.** A code's row is written once, before any use, and the later of two names with one code is never abbreviated. A part whose row is missing gets no vote.
- **Prepared statements.** A `DEALLOCATE` that the store does not see fails a statement, and so the part. Psycopg sends its own after a rollback, but not during a loan, which turns its cache off.
- **Turns.** A try waits for its turn before it has an id, and after the last one's final answer. So a refusal there hides no commit.
- **Final runs.** The agent and the three libraries agree on what succeeded, also after an error of the driver's own, and a scope's end waits for the store's verdict on each.
- **A lent session that is verified once in 2 s.** The vote still rests on finding the prepared transaction on the agent's own server.
- **`reserve.Add`, and `Run` with a bare context.** Nothing was found.
