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

**Two committed parts can hold a row against each other.** That is still open, under [sql-52](bugs/sql-52-the-application-blocks-an-outcome.md).

## What we did not close

A session with `session_replication_role = replica` passes the guard and leaves no trace. `ENABLE ALWAYS` would stop it. But it would also stop a logical subscriber that was cloned from the primary,
which replays an abort's `DELETE` before the log's row. And `ENABLE TRIGGER ALL` undoes it. A deferred trigger might do better, so this is an assumption, and no proof of a limit.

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
