# A search of the faster stores

Each change for speed since `b1bb3c70` could have traded a guarantee away. We read those in the stores, the reuse of memory and the relay of steps, and tried each suspicion on a real server, through the store's own interface.

## What we found

**A busy MariaDB or MySQL store checked its server only for a vote of yes.** After a switchover the old primary is read-only, which does not stop a privileged user. A handler ran there, and its "sold out" became the vote.
Steps and claims could read there too, as they always could. Every transaction now reads `@@read_only` in a query that it already made. The other settings bear only on what is written, so the vote is soon enough for them.

**A reservation's abort trusted a guard that had not always been in force.** With the table's triggers disabled, or the guard dropped and made again, a held row could be replaced, and the abort deleted the new one.
That had been called a limit, but the catalog shows it. A use's origin now has the versions of the guard's triggers, and nothing is reserved while they are disabled.
An abort also compared origins before a statement that could wait for the very change. It now does so in that statement, or after it.
The price is about 25 bytes for each use, and that an abort waits for an operator if its part was held across a harmless `DISABLE TRIGGER`. We expect the same of `pg_upgrade`, which we did not run.

**A guard that failed let everything through.** While the table or its key had another name, a held row could be replaced. Such a guard now keeps all the table's rows and unique keys in place, but only while one is held there.

**Two committed parts could hold a row against each other,** if both took from it and each one's `Confirm` deleted it. The log did not say that the other had committed.
A commit that fails now leaves a row in `keelwright_locks`, and its take no longer keeps the row from another commit. It still does from everyone else (`TestCommittedPartsDoNotHoldARowAgainstEachOther`).

**A session with `session_replication_role = replica` passed the guard and left no trace,** so an abort undid the new row. The guard of held rows is now `ENABLE ALWAYS` (`TestAHeldRowStaysInPlaceUntilItsOutcome`), which only the table's owner can set.
`ENABLE TRIGGER ALL` undoes that, so nothing is reserved after it until `Migrate` or `Open` has run.
A logical subscriber that was cloned from the primary replays an abort's `DELETE` before the log's row, so the guard stands aside for a subscription that copies the log too (`TestTheGuardLetsASubscriberCopyTheStore`).
To stand aside for every subscription would let one that feeds a live store replace its held rows.

## What we did not close

A batch of `28b0bb78` passes the guard during an upgrade, since it does not say which statements are the store's own. The other guards still trust the replica role.
Outcomes that delete each other's held rows still wait for each other if one is an abort, or both rows are claims ([sql-52](bugs/sql-52-the-application-blocks-an-outcome.md)).

## What held, by reading alone

| change | why |
| --- | --- |
| Shared clearances | A round begins after its callers have asked, and a session of another server is refused. |
| Abbreviated rosters | The id certifies the roster, pruning does not reach the glossary, and a new life of the server writes it again. |
| Quick loans | The badge covers the opening's text, and an advisory lock that was not counted fails the vote. |
| A step's late opening | Its error outranks the handler's, and the vote returns it again. |
| The catalog in a batch's plans | Each answer rests only on tables that the plan names, whose changes drop it. |
| Raw socket calls | Every failure is left to Go's connection. |
| Reused memory | Rosters and entries are copied out, a saved record is not reused, and a part has left every list before it ends. |
| Relayed steps | Each change of a service's session that the relay reads is published. |
