# A search of the store on MySQL

The store had just been [ported](mysql.md). We read it for what it assumes of MariaDB, and tried each doubt on MySQL 8.4.2.

## What was found

| class | how it showed | fix |
| --- | --- | --- |
| Our XA names were not the greatest. MariaDB's formats end at 2^31 - 1, and MySQL's do not. | Beside another program's format `0xCAFEBABE` and the like, a crash lost 40 of 60 votes. | Ours is 2^32 - 1, the most that InnoDB keeps. |
| Stored code swallowed a refusal that was not on our list. | With the guide's grants MySQL refuses a temporary table under XA. A procedure with a handler kept its debit, and not its credit. On both servers the same went for `SET PASSWORD`, and on MariaDB for `SET DEFAULT ROLE` and `CREATE SERVER`. | MySQL is asked for the session's record of errors at each vote after stored code. For MariaDB the list is turned round, so a kind of statement that is not known to be harmless counts as refused. |
| A running migration was known by its session and state alone. | The survey stayed current while that session committed its next statement, and a write to a new full-text table got a vote. | The statement's text is part of its stage. |
| Settings that lose durability were not checked. | Votes were given with the redo log disabled, and with `innodb_flush_method = nosync`. | The survey refuses both, and `ALTER INSTANCE` counts as a migration. |
| The store took its own `KILL QUERY` for a possible loss of the standby's answer. | With commits of 30 ms and eight waiters for one row, a part on another row had no vote in 3 s. It now takes 0.1 s, as with no waiters. | Only MariaDB's count of kills is heeded. MySQL goes on waiting after either kind of `KILL`. |
| Grants were misread. | A partial revoke on any database hid the privilege on all, and the lines to paste did not help. So did `sql_quote_show_create = 0`. | A revoke counts for its own database, and the store's sessions set that variable. |

Most tests run as root, whose sessions turn `xa_detach_on_prepare` off. That hid the temporary table.

MariaDB counts `SET PASSWORD` and `SET DEFAULT ROLE` like any `SET`, and has no record of errors. So those two are found by their words, and refused only if the server has also counted a `SET`.
One that is built from pieces as it runs is not seen, and does what it does under plain XA.

## A limit

MySQL's parser takes a format of 63 bits, and InnoDB keeps 32. So a name that is read back from the binary log can be greater than any that a prepared transaction is recovered under.
Sixty *committed* transactions with the format 2^40 made a crash lose 40 of our 60 votes, and 54 of 60 under plain XA. No greater name helps, since ours is cut to 32 bits, and [the least ones only move the bug](bugs/open-10-another-programs-long-format.md).
The store refuses work once it has seen such a transaction, but one can begin and end after the vote.

## What held

- A commit under `read_only`, `super_read_only` or `FLUSH TABLES WITH READ LOCK`, attached or detached, is applied once.
- After a deadlock that a handler or a routine swallows, no later statement commits by itself.
- Joined work's isolation level does not reach the next part on its connection. A migration by the event scheduler is seen.
- Six character sets and collations, GTIDs, compression, `sql_require_primary_key`, `max_execution_time` and server-side prepared statements.
- Twelve callers that take two hot rows in opposite orders at two services, with a semi-synchronous standby: every call committed, and the sums were right, on both servers.

## An abort that maintenance overtook

`TestAPartIsRecoveredWhileMaintenanceWaitsForIt` failed in one of two full runs, when `Abort` returned a lock time-out. By reading, the rollback had freed the waiting `OPTIMIZE`, which took its table between
`readHeldRows`'s check and its read. We did not reproduce that. A store may fail an `Abort`, which is then called again, so the test demanded more than the contract. It now repeats the call, and must succeed within P4's five seconds,
which did not bound the abort before. Going on to the next table would not have helped, since a failed read retires its connection.
