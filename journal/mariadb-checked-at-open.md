# MariaDB is checked at Open and by the server

## The problem

At `28b0bb78` the store followed each statement through the routines, triggers and views that it could reach. It parsed them for the tables that they wrote, locked them all against
migrations, and then hid the traces that its own questions left in `ROW_COUNT()` and the warnings. That took 2,177 lines. It was never complete:

| bug | what got past it |
| --- | --- |
| [sql-19](bugs/sql-19-tables-without-transactions.md) | A migration that overtook the reading brought about a MyISAM write. |
| [sql-332](bugs/sql-332-a-rollback-left-a-full-text-index-changed.md), [sql-335](bugs/sql-335-a-restart-lost-a-parts-full-text-entries.md), [sql-342](bugs/sql-342-a-cascade-spoiled-a-tables-history.md) | A cascade into another database, or a table that was marked as trusted. |
| [sql-400](bugs/sql-400-hidden-triggers.md), [sql-401](bugs/sql-401-the-catalog-obeyed-a-limit.md) | The server showed only part of its catalog. |
| [sql-311](bugs/sql-311-oracle-code-is-refused-its-own-count.md), [sql-340](bugs/sql-340-a-later-connection-took-the-variables.md) | The fixes of other bugs refused programs that were right. |

It was also dear. A study of bookings put a part at about 25 times the CPU of plain XA. Reading `information_schema` took four fifths of the server's time. With 16 callers, dropping the reads of
`global_status` alone raised the rate 1.7 times, dropping the opening and describing of tables 2.0, both 2.4, and `session_status` too 3.5. Those were unsafe switches, and show only where the time went.

## The design

It landed in `f116e46f`.

1. **The server makes the worst case impossible.** `enforce_storage_engine = InnoDB`, and no table of another engine in any database. This is the one fault that a vote cannot mend, since a vote of no brings about the abort that leaves the write behind.
2. **A survey** of the whole server is made at `Open`, with the grants to see it all. A transaction asks whether that is current as it begins and at its vote, in round trips that it makes anyway or that it needs for rule 3. At the vote its own metadata locks keep migrations from all that it used.
3. **The vote asks the server what happened:** which tables were locked for writing, whether any statement tried to end the transaction, and whether anything was left in the session. The last is the server's count of `SET` and the like, so it needs no list of variables.
4. **The store's sessions set what they rely on.** On a connection that runs the application's SQL, the store's statements carry their settings in `SET STATEMENT`.
5. **Waiting is the default.** A session waits for locks until its time is up. Only a statement that cannot swallow the time-out gets the short limit. Before, the short limit was the default, and the scanner had to find every statement that needed it lifted.

**Some reading of code remains,** in `traits.go`. The server will not say whether code took a shared lock, swallowed a time-out, or wrote in what should be a read-only transaction. So the survey
notes which words each routine, trigger and view has, and which others it names. There is no grammar, and more text can only add a trait, which a fuzz test checks. A false trait costs a long wait or a refusal.
A routine's name that is spelled with other accents than in its definition is not recognized.

| | `28b0bb78` | now |
| --- | --: | --: |
| lines in `store/mysql`, without tests | 5,257 | 3,773 |
| round trips of a handler of two statements | 11 | 8 |
| of a step | 14 | 11 |
| of a joined transaction | 16 | 13 |
| flushes | 3 | 3 |
| readings of the catalog in twenty parts, by interface | 44 to 108 | 0 |

Plain XA takes 6 round trips and 2 flushes. An earlier count gave 38 and 6 for a joined part. That included the store's background traffic. `ReadYourWrites` alone adds 12 round trips and 2 flushes, which is how this test first came to count 25.
No timings were taken, since the machine was shared. `Open`, with its survey, took 11 to 17 ms with 10 tables, 57 to 80 ms with 1,000, and 180 to 207 ms with 5,000, of which a tenth had a trigger and a procedure.

What is left to gain: the copy of the roster is two round trips and a flush, and a part still reads `global_status` twice and `session_status` once, at 0.4 to 0.5 ms each with the client's share.

## Options that lost

| option | why not |
| --- | --- |
| Refuse only the tables that the user's grants can reach. | Code with a definer's rights, and cascades, reach any. |
| Refuse every server that has a full-text index. | It needs no `performance_schema`, but such a table is harmless while no transaction writes it. |
| Always require `performance_schema`. | It is off by default and needs a restart. Most servers have no table that calls for it. |
| Survey on a timer. | Votes would be wrong for up to one period after a migration. |
| Trust the counters of migrations alone, or wait 300 ms after they move, as before. | The server counts a statement as it begins. An `ALTER` may take effect an hour later. |
| Never reuse a survey while a migration runs. | Each part would wait for two surveys throughout an online `ALTER`. |
| Require `TRIGGER` on every database. | It lets a service drop the others' triggers. A database whose triggers are hidden now gives the worst traits to a write that names it. |
| `innodb_rollback_on_timeout`, so that the vote sees any time-out. | It is for the whole server, needs a restart, and leaves no statement to repeat. |
| Watch for lock waits from outside, as in PostgreSQL. | `INNODB_TRX` is cached until nobody has read it for 100 ms, and the process list does not show such a wait. |
| `max_statement_time` as the only limit. | It ends statements that are merely slow, and a procedure's handler swallowed it. |
| Rise to SERIALIZABLE just before `XA PREPARE`, to keep shared locks. | The server refuses `tx_isolation` in `SET STATEMENT`. |
| Reset each session with `COM_RESET_CONNECTION`. | The driver does not send it. |
| Give each joined connection its own user variables, as before. | Choosing whose session a connection inherits was the cause of sql-340. Two that use them at once are now refused. |

## Wrong guesses

- We hoped that only a `CALL` could swallow a lock time-out, which would have needed no reading of code. On 10.11.19 a handler in a trigger or a function indeed cannot catch one. But `DO f()` inside a function did swallow it.
- The first version took a survey to be current while the same statements were running. Six clients wrote a table while another added and dropped a full-text index, and 3 of 8,093 votes in 354 rounds were wrong.
  A migration lets go of its table before it leaves the process list. The survey now also depends on each such statement's stage (`a90a2ae0`). The test failed in 4 of 15 runs before that, and in none of 49 after.
  This rests on the server's showing another stage after a migration has taken effect than before.

## What it costs users

An `UPDATE` of another column of a table with a full-text index used to be allowed, and is now refused, since a metadata lock does not name columns. A MyISAM table in an unrelated database stops the service.
A server on which migrations never pause keeps transactions waiting for surveys. The service's user can see other users' statements and routines.

## What is a limit

**After a restart, another program can take a row that a part locked and did not write** ([sql-5](bugs/sql-5-locks-end-before-the-outcome.md)). InnoDB recovers a prepared transaction from its undo log, which has only what was written.
The server does not list the rows that a transaction has locked, so the store cannot write them first, or refuse such a part. It accepts connections before any code of ours runs. A plain XA client loses the same lock, as
`TestAfterARestartAnotherProgramFindsAPartsRowsAsPlainXALeavesThem` shows. The store's own parts and the service's own pool do wait for joined work.

**A user with `SUPER` can override `enforce_storage_engine`.** The next transaction to begin is refused. One that is running can write to the new table, and nothing can take that back.

## Servers

The package's tests pass on 10.11.18 and 10.11.19. Debian no longer offers 10.11.14, on which sql-400 was found, and no MariaDB 11 was at hand. `Open` refused a real MySQL 8.4.2, which has [since been made to work](mysql.md).
