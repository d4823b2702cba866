# sql-1001. After a crash, MariaDB can replay stale redo records and damage committed data

**Open.** Only MariaDB can close it. Until then a service takes no new work on MariaDB, unless the operator has accepted the risk.
The outside search of the SQL stores found it, after `TestPromisesHoldOnDatabases/mariadb` had failed once with a committed part missing.

After one `kill -9` under load, committed rows were missing or doubled, aborted rows showed, or the server did not start. Some of that raises no alarm.

## Cause

`log_t::write_buf`, in `storage/innobase/log/log0log.cc`, puts a zero byte after the last record, releases its latch, and writes the block. If the buffer holds less than one block,
it is not swapped for the spare one. So other threads append to the very block that is being written, over the zero. If they stop where a record from the buffer's earlier use begins,
the file ends in old records whose checksums are good, and recovery applies them again.

With plain statements and no Keelwright, a kill at such an end did damage 26 times in 27. With the zero put back it did none in 73, and at a clean end none in 1,410.

## Which releases have it

| release | evidence | has the fault |
| --- | --- | --- |
| 10.11.18 and 10.11.19, Debian 12's builds | Both were run. | yes |
| 10.11.9 to 10.11.17 | By inference. The branch that keeps the buffer works in units of `write_size`, which came with [MDEV-33894](https://github.com/MariaDB/server/pull/3363) in June 2024. It shows in the review of [MDEV-35577](https://github.com/MariaDB/server/pull/3680) that December. | probably |
| Earlier releases with this format of log | Two copies of the file from before `write_size` were read. Both swap the buffers at every write. | not by their source |
| 11.8.9, Debian 13's build | It was run. The marked test found damage in four runs of four, and its control in none. | yes |
| MySQL 8.4.2 | It came through 807 kills at random moments. Its log is written by other code. | not seen |

The copies of the source had no release's name on them, and the repository's history could not be had, so the first release with the fault is not certain. That 10.11.9 was the first after June 2024 is from memory.
Debian's unstable release has 11.8.9 too, and conda-forge's `mariadb` is only the Python driver.

## Kills of the other servers

Eight or twelve callers prepared, committed and aborted parts through the store, with no acceptors. The server was killed at a random moment after 10 to 40 commits, PostgreSQL by its immediate shutdown, and was replaced after 150 kills.
After each restart the remaining outcomes were applied, and every row was compared with the callers' record.

| server | kills | commits | commits finished only after a restart | kills that did damage |
| --- | --- | --- | --- | --- |
| PostgreSQL 15 | 3,027 | 73,629 | 6,750 | 0 |
| MySQL 8.4.2 | 1,662 | 35,851 | 1,606 | 0 |

The aim was 3,000 each. MySQL's are in addition to the 807 above, and still fall short, since each of its restarts takes some seconds.

## What was tried

With twelve writers, a pause found a stale end this often.

| setting | stale ends | pauses |
| --- | --- | --- |
| The tests' own | 201 | 59,359 |
| No XA | 21 | 6,670 |
| `innodb_use_native_aio = 0` | 23 | 6,739 |
| `innodb_flush_method = fsync` | 23 | 5,605 |
| `innodb_flush_method = O_DSYNC` | 18 | 5,254 |
| A binary log | 19 | 6,163 |
| An encrypted redo log | 18 | 6,332 |
| `innodb_log_file_buffering = ON` | 17 | 36,286 |
| Sectors of 512 bytes | 9 | 25,770 |
| One writer | 0 | 9,098 |
| A log in `/dev/shm`, which is mapped and not written | 0 | 54,485 |

So there is no setting for `Open` to require: a store cannot be a server's only writer, and `/dev/shm` keeps nothing through a power cut.
Requiring 10.11.8 or earlier was rejected. None of those could be tested, and they lack later fixes of recovery, such as [MDEV-34689](https://github.com/MariaDB/server/pull/3446).

## The safe default

The survey of a MariaDB looks for a database named `keelwright_crash_risk_accepted`. Without it, `Open` logs an error and succeeds, held parts get their outcomes, and all new work is refused with the reason.

An option of `Open` would have given the choice to the programmer, and `OpenDB` takes none. An environment variable would have to be set for each replica, needs a restart, and would follow a service to another server.
A database can be made before a rolling upgrade, replicates, and is noticed at once, since the survey already counts `CREATE DATABASE`.

It costs one query for each survey. A service that is upgraded without that step votes no until it has been taken.

## Tests

- `TestMariaDBTakesNoNewWorkUntilItsOperatorAcceptsTheRiskOfACrash` has the default.
- `TestMariaDBKeepsItsCommitsWhenKilledAtTheWorstMoment` shows the fault, and is marked as a known bug.
- Every other test, the lab and the audit put the zero back before they restart MariaDB, and say when they have (`internal/dev/redolog`). That test's control does so too.
  The search's script starts its servers in the same way, so to show the fault it must now set `Unmended`.

## A report for MariaDB

This has not been sent.

> **InnoDB crash recovery applies stale redo records: `log_t::write_buf()` writes a buffer that is still being appended to**
>
> Seen in 10.11.18 and 10.11.19 (Debian 12, x86-64), with `ib_logfile0` on a disk and `innodb_flush_log_at_trx_commit=1`.
>
> When `length <= write_size - 1`, `write_buf()` sets `buf[length] = 0`, does not swap `buf` and `flush_buf`, releases `log_sys.latch`, and calls `log_write_buf()`.
> Concurrent mini-transactions overwrite that zero before or during the write. The rest of the block still has mini-transactions from the buffer's previous use, with valid checksums and the current sequence bit.
> If the new ones end where an old one begins, and the server dies before it writes the block again, recovery applies the old ones under new LSNs.
>
> To reproduce, create `entries (k CHAR(26) PRIMARY KEY, writer INT)` and `totals (writer INT PRIMARY KEY, n INT)`. On each of twelve connections repeat: `BEGIN`, insert a random key into `entries`,
> add one to that connection's row of `totals`, `COMMIT`. Send `kill -9` at a random moment, restart, and compare both tables with the commits that each connection was told of.
> With 4096-byte sectors about one kill in 300 leaves rows missing or doubled, totals that have gone back, or a server that cannot start.
> To see it in seconds, stop the server with `SIGSTOP` repeatedly, and kill it when the last records in `ib_logfile0` equal those at the same offset of an earlier block. That did damage in 26 of 27 kills.
> Writing one zero byte over the first such record before the restart prevented it in all of 73.
>
> Always swapping the buffers, as the code did earlier, or writing a copy of the partial block, should close it.
