# sql-5. Joined calls lost their locks before the outcome

**A limit.** Verdict of a second reading (model-labelled): confirmed. The server gives the row away before any code of ours can run.
Its test is `TestOtherProgramsWaitForALockedRowAfterARestart` (`store/mysql`).

After a restart, another program can take a row that a held part only locked, for which `TestOtherProgramsWaitForALockedRowAfterARestart` is marked as a known bug. That is the server's own behaviour under any XA client, as `TestAfterARestartAnotherProgramFindsAPartsRowsAsPlainXALeavesThem` shows. See [mariadb-checked-at-open.md](../mariadb-checked-at-open.md).

**Why no refusal helps.** Take two runs that are the same until the vote. In one the server restarts, and another program takes the row before the store has connected. So the store could only refuse, beforehand, every part that locks a row and does not change it.
The server does not say which parts do, and any `UPDATE` may, so that would refuse nearly all work.

**The service itself** now waits for every such part. It used to miss a statement that changed only some of the rows that it locked, and an upsert that changed nothing under `clientFoundRows`.
Now each write [is noted](limit-10-a-handlers-locks-end-early.md), unless its form shows that it changed all that it locked: a plain `INSERT`, a `DELETE` from one table, or an upsert of one row (`store/mysql/writes.go`).
Under `clientFoundRows` the session's count of lookups tells whether an upsert found a row and left it. `TestTheServiceWaitsForEachRowThatAWriteLockedAfterARestart` shows it.

So a part with an `UPDATE` writes one more row, and after a restart the whole service waits for its outcome. Under `clientFoundRows`, a part with an upsert takes three more round trips.
To note every write was tried first, and failed the store's contract, which has new work begin beside a part that was held across a crash.

The rest of this file describes the code and the tests at `28b0bb78`.

**How it showed.** A handler that was right in a database of its own sold one slot twice. It used `pg_advisory_lock`, `GET_LOCK` or `LOCK IN SHARE MODE`, or its role asked for SERIALIZABLE. MariaDB also lost a `FOR UPDATE` in a restart.

**Cause.** The application releases a lock for the session after its own commit, which is only a savepoint. `XA PREPARE` releases shared locks. InnoDB recovers a prepared transaction from its undo log, which has only the rows that were written.

**Fix.** Such locks are refused, and the try aborts.

- Each store's `admit.go` refuses the statement, and any use of a routine, view or trigger whose text has one, however deep. It reads that text from the server's catalog; see [sql-19](sql-19-tables-without-transactions.md) for MariaDB's. Both refuse SQL that they cannot read. At READ COMMITTED, MariaDB's store judges the statements again before the vote if the catalog has changed.
- The server is asked whether the session has such a lock all the same: MariaDB before the vote, and PostgreSQL after each of the application's transactions. A lock that is taken and freed within one of those would not have covered its commit in a database of its own either.
- At MariaDB's default isolation level the work is SERIALIZABLE, and `XA PREPARE` then releases nothing; see [record-2](record-2-settings-in-go.md).
- All joined work in MariaDB notes which life of the server it ran in. After a restart or a failover, the store prepares nothing, and the application's pool waits, until that work has its outcome (`store/mysql/lost_locks.go`).
- For the isolation level, see [join-7](join-7-serializable-is-lowered.md).

**Tests.** `TestAJoinedCallKeepsAnAdvisoryLockUntilTheOutcome` (`store/postgres`), `TestAJoinedCallKeepsANamedLockUntilTheOutcome`, `TestAJoinedCallKeepsASharedLockUntilTheOutcome` and `TestAJoinedCallKeepsItsRowLocksAcrossARestart` (`store/mysql`), and the case "a lock for the session is refused, and ends with the work" in both.

**Cost.** Code that used those locks has to change. A MariaDB user must be allowed to read the routines, triggers and views that it uses. After such a restart the whole service waits for those outcomes, and not only their rows. In PostgreSQL a routine is known by its name alone, so one of the same name in another schema is refused too. PostgreSQL reads a summary of `pg_proc` as each work begins, and its list of locks after each of the application's transactions, if any code in the database builds SQL or mentions such a lock.

**Tried.** Turning a session's advisory lock into one for the transaction would hold it until the outcome. But all the calls of one transaction share a session, so it would not keep two of them apart.

**What that left open.** After MariaDB restarts or fails over, another program can take a row that was locked and not written. That lock is in no log, the server lists no locks that nobody waits for, and the other program may connect before the store does. The subtest "another program" shows it.

So nothing that the store does can close it: between the restart and the store's first connection, no code of ours is running. It cannot write such rows beforehand either, since it cannot learn which they are, and a write that changes nothing leaves no undo record.

**Tried, by hand on MariaDB 10.11.** Three settings of the server, each after a `kill -9` with such a part held:

| setting | an ordinary user | `root` | after a failover |
| --- | --- | --- | --- |
| an `init_connect` that reads the part's row with `NOWAIT` | cannot connect, so nor can the store | takes the row | not tried |
| `read_only` from the start | is refused, and so is the store's `XA COMMIT` | takes the row | promotion turns it off |
| an `init_file` that locks every row in a prepared transaction of its own | waits | waits | is not run |

Only the last holds, and only for a restart. The store cannot set it or read the file, and to require it would refuse joined calls on every server that is set up as the guide says, and on those whose disks the operator cannot reach. So none is required. Nor would a trigger on each table do: it cannot stop a program from locking and reading the row now, and writing after the outcome.

An application avoids the bug by changing the row that it locks.
