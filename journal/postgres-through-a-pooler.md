# The PostgreSQL store through a pooler

**Problem.** Most PostgreSQL deployments that we want to serve have PgBouncer in transaction mode, and `Open` refused it. In a trial as a new user that was the first obstacle.
The store kept nine things in its sessions, and several guard against a wrong answer ([sql-223](bugs/sql-223-a-pooler-dropped-the-settings.md)).

## The options

Only the last was built.

| option | why not |
| --- | --- |
| Keep a transaction open on each connection, so that the pooler never takes its session. | It defeats the pooler, and `COMMIT PREPARED` cannot run there. |
| Set the session up as a part begins, and put it back at the end, as a loan does. | After a failed `PREPARE TRANSACTION` the pooler passes the session on as it is ([lang-2008](bugs/lang-2008-a-pool-behind-a-pooler.md)). |
| Translate the protocol under the driver, so that a connection looks like a session. | The server ignores a simple query after a failed statement of the other kind, so a failed check would hang. A statement that is parsed anew may also change its columns unnoticed. |
| Begin each transaction with one statement that makes the settings locally. | Chosen. |

## What replaces what

| with a session | through a pooler |
| --- | --- |
| Settings are sent on connecting. | The entry makes them, with the search path and the role that `Open` found. |
| A failover breaks the connection, and each new one is checked. | The entry fails if the server's start time or the database's id has changed, and the store then reconnects. |
| `COMMIT PREPARED` waits for the standby. | Nothing may come before it, so an empty message follows in its round trip, and waits. |
| The session is read-only outside the store's transaction. | SQL that would end the transaction is refused by its text. The fence's trigger still stops any commit. |
| The watcher of locks knows a session from its connection. | The opening has a round trip of its own, and gives the process and the transaction. The server's own time-out ends a wait there, which is safe since none of the application's code runs. |
| The session's counts spare a plain part three guards. | Every part takes them. |
| The session is reset after a part. | It is not, since that would undo the pooler's own settings. SQL that shows a setting for the session is refused. One that nothing shows stays, as it would after the application's own transaction, and the next entry masks those that matter to the store. |
| A part of another role is finished under that role. | Such a part is refused at the vote. A failed `COMMIT PREPARED` would leave the role to the pooler's next client. |

**A wrong guess.** We first gave the application's pool no check of its settings, since a plain statement has no session to leave one in. But PgBouncer keeps the time zone and a few others for each client, so a joined statement would have lost those in silence. The shared cases found it.

To run the store's other tests through a pooler found two more mistakes. The entry read `pg_database`, so a held part kept a lock on that. And the driver described an inspection's statements within its transaction, which locked the register out of order. Either could have kept a part waiting behind `VACUUM FULL`.

**What is left.** A deferred trigger that changes the role as a part is prepared leaves one that only a direct replica can finish. A pool that is full of waiters delays outcomes until the watcher's backstop cancels them. Shards and the agent's loans still need sessions.

**Tests.** The conformance suite, the shared cases for work and joined statements, and three tests of failovers run through a pooler that hands out its sessions in turn (`store/postgres/pooler_test.go`).
