# MySQL

## The problem

`28b0bb78` accepted MySQL and never tested it ([sql-402](bugs/sql-402-mysql-was-accepted.md)). Once in 31 runs, prepared work was missing after a crash, and nobody knew why. So `Open` refused MySQL,
and the store came to rest on much that only MariaDB has. But MySQL is what most of these users run.

## Why the work was missing

**MySQL's recovery rolls back prepared transactions if their names differ in `formatID`.** It needs no Keelwright. With plain XA we prepared 60 transactions, committed 30 more, and killed the server:

| the names differ in | version | lost, of 60 |
| --- | --- | --: |
| their bytes, zeros included; or the length of either string | 8.4.2 | 0 |
| their format | 8.4.2 | 38 |
| the same, with no binary log | 8.4.2 | 29 |
| their format | 8.4.0 | 34 |
| their format | 9.6.0 | 31 |

The machine code of `xid_t::operator<` in 8.4.2 shows why. It returns true if the first format is less, and otherwise goes on to the lengths and the bytes, even if the first format is greater.
So two names can each be less than the other, and a search of an ordered tree can miss one. The store named parts with one format and work with another.

**Wrong guesses.** We first thought that `XA PREPARE` answers before its last mark is flushed. Over 150 kills at or just after a prepare lost nothing: with and without a binary log, across its rotation,
with InnoDB's log writer threads off, and with a second crash after the recovery. Then we suspected that zeros in a name cut the comparison short, which they do not.
The failure came back only in the whole conformance suite, whose earlier cases leave names of the other format on the server.

The first guess did find another loss. With `binlog_ignore_db`, 2,742 of 2,757 transactions that were prepared and not committed were gone after a crash. So `Open` refuses a MySQL whose binary log has a filter.

| option | verdict |
| --- | --- |
| Give all our names one format. | Any other program's XA on the server brings the loss back, and each transaction manager has a format of its own. |
| Also refuse to vote while `XA RECOVER` shows another format. | One can come after our vote. |
| Give ours the greatest format, the greatest lengths and the greatest first byte. | Chosen. Every comparison with one of ours is then consistent, so a search always finds it. |

Our first greatest format had 31 bits, and the server keeps 32 ([the correction, and its limit](testing-mysql.md)). The others' transactions can still be lost among themselves, as they could before.

## One store for both

A table of SQL for each server, `flavor.go`, has what differs. The rules and the tests are shared.

| MariaDB has | in MySQL | what lost |
| --- | --- | --- |
| compound statements | The store's connections have `multiStatements`. If the application's do not, the server must prepare any text of its with a semicolon before that is sent, which it refuses for two statements. | Routines cannot take an XA name as a parameter. Pipelining under the driver cannot see through TLS. A lexer would be a guess. |
| a wait of 0 for a row, and `max_statement_time` | A timer asks `data_lock_waits` about a slow statement, and sends `KILL QUERY`. If the statement does not end with that error, the part votes no, and the connection is closed. | The least `innodb_lock_wait_timeout` is 1 s, and it takes no hint. `max_execution_time` is only for queries. |
| a wait of 0 for a table | `metadata_locks` is asked first. | A time limit would take a slow server for maintenance. |
| `idle_transaction_timeout` | `wait_timeout`, for the length of each transaction | |
| `enforce_storage_engine` | `disabled_storage_engines`, which nobody can override | |
| semi-synchronous replication built in | The plugin must be loaded, enabled or not. | A session that has prepared can read no table, and a variable that may not exist cannot be named. So a plugin that came later would go unseen. |
| ids and milliseconds in the process list | A dead replica's session is ended when its clock shows 4, which is after 3 to 4 s. | |

`xa_detach_on_prepare` cannot be set without a privilege, so the store works either way, and the test of crashes has both.

## What it costs users

- MySQL counts `CREATE TEMPORARY TABLE` as `CREATE TABLE`. So each brings about a survey. The session's record of errors tells it from a refused `CREATE TABLE`, but nothing does that for other sessions.
- A replica with four workers took 63 s to stop when its relay log ended within a transaction, and one with none took 2 s. A test of failover timed out once on that.
- `Open` accepts only MariaDB 10.11 and MySQL 8.4. Debian offers no other MariaDB to test. MySQL 8.0 and 9 can be installed, and the store's tests have not been run on them.
