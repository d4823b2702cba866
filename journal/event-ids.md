# Ids that an event keeps through a repair

## The problem

A repair runs a lost part's handler again, and that adds its events again. They must have the ids that they first had ([user-25002](bugs/user-25002-a-repair-published-its-events-under-new-ids.md)).
The only thing that the part and its repair share is the transaction's id. But steps and joined calls run before that exists, and `Outbox.Statement` has no context.

## The options

These were weighed by reading and by counting statements. None was timed.

| option | cost | why not, or why |
| --- | --- | --- |
| Add no events in a repair | none | An event that had not been sent would be lost. |
| Derive the id from the work's name, and put that in the transaction's id | none | The client chooses the name. By using one twice it could have consumers drop an event. |
| Put the insert off until the prepare | no statement | A savepoint's rollback and a shard's refusal would no longer reach the event. |
| Add a row that tells the relay the ids | one statement | The relay would have to join two rows across pages, and keep one until the other has gone. |
| Change the id at the prepare | one statement | Chosen. The relay and the table stay as they are, so an earlier release's relay sends these events too. |

## Finding the rows

The table has no index on the id. A scan would be slow behind a backlog, and would wait for other parts' rows in MySQL.
MySQL gives each insert's key, so the store names the rows by those. In PostgreSQL the insert notes its key in a local setting, which a savepoint undoes with it.
The change there is an `INSERT … ON CONFLICT DO UPDATE`. An `UPDATE` would take a predicate lock on the index's last page at SERIALIZABLE, which every other event also writes.

## What goes into the hash

At first the payload did not, since it often has the time or a serial number, which a repair changes. But a repair that added other events than the part did, under one topic and key, then had them taken for the first ones ([fix-33204](bugs/fix-33204-an-undone-event-shifts-the-ids.md)).
A repeat does less harm than a loss, so now it does, and an event is numbered only among its equals.
