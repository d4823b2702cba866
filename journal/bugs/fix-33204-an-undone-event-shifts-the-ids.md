# fix-33204. An event that a savepoint undid shifts the ids, so a repair's events get others

**Fixed,** but for an undone event that equals one which stays; see [small-38004](small-38004-some-repaired-events-get-new-ids.md). It was found by the attack on [user-25002](user-25002-a-repair-published-its-events-under-new-ids.md)'s fix, on real processes. That fix missed the repeat, and **caused** the shared id.

**How it shows.** A part adds an event, rolls back to a savepoint and adds it again. It is lost in a restore, and its repair needs no second attempt. The relay publishes the event under two ids, so a consumer applies it twice.
If the part has several events with that topic and key, one of the repair's takes the id that another had, as the test shows. If the relay had sent only that other one before the restore, a consumer would drop an event that it has never seen.

**Cause.** `Events.Note` numbers an event within its topic and key as its statement is sent, and never takes the number back. It was run in PostgreSQL. By reading, MariaDB and MySQL do the same.

**Fix.** The payload goes into the hash, and events are numbered only among their equals. So two different events never share an id, and no consumer drops one that it has not seen.
The cost is that a payload which differs in the repair gets a new id, as every event did before. These were weighed by reading instead.

| option | why not |
| --- | --- |
| Number the provisional ids at the prepare | `Commit` and `Exec` give final ids at once. A part and its repair may go different ways, so both must change together. |
| Take numbers back at each rollback | It must follow the application's savepoints through its SQL. One mistake would give two events one id, with no restore at all. |
| Go back to random ids | Every repair would again publish each sent event twice. |

**Test.** `TestAnUndoneEventChangesNoOthersID` (`verify/e2e/restore`) failed before.
