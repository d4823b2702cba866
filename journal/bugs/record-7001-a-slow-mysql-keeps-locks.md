# record-7001. While an odd group's acceptor is away, a MySQL with slow commits keeps locks for eight seconds

**Open,** and `3970b333` has it too. Found by [the recorded runs](../recorded-runs.md). No answer was wrong.

**How it showed.** One of three acceptors came back empty as another was cut off, and the MySQL service resumed from a pause. A part was then held for 6.2 s, on a disk with some syncs of over 200 ms.
It repeats at 16 calls a second with `binlog_group_commit_sync_delay = 250000`. The guarantees allow a store's sync 1.2 s. The other services' locks were late too.

| with commits of 250 ms | longest lock in a calm, s | error 1205 |
| --- | --: | --- |
| three acceptors, two seeds | 8.3 and 8.4 | yes |
| the first of those at `3970b333` | 8.5 | yes |
| no fault | 1.0 | no |
| six acceptors, with those faults | 2.8 | |
| three, and a trigger gives each connection's flush its own row, on busier cores | 6.8 and 6.1 | no |

Without the delay, those faults held no lock for over 1.5 s.

A MySQL that is [short of CPU](../recorded-runs-since-6240f1a8.md#the-two-late-runs) also held parts for over 6 s after faults, once with six acceptors. That may have another cause.

**Cause,** in part. With no standby, each inspection ends by updating row 0 of `keelwright_flush` (`durably`, in `store/mysql/standby.go`). That row is locked until its sync ends, so flushes cannot share one.
About eight waited at once, and one took 1.8 s. A wait of over a second fails with error 1205, and the inspection or the writing of marks starts again. The row is not the whole cause, as the last line shows, and the rest has not been traced.
It may be the price of a store that stands in ([check-40](check-40-slow-stores-stand-in-too-late.md)), with several syncs for each answer.

**Not tried.** Let concurrent callers share one flush, or spread flushes over several rows.

**Test.** None in the repository.
