# sql-5901. A standby with slow syncs stops all of a service's commits

**Open.** The check of clients' records against the promises met it twice, on a machine that several clusters shared. No answer was wrong.

**How it showed.** A service on MariaDB, and one on MySQL, committed almost nothing for 40 s beside a semi-synchronous standby that was up. Decided parts stayed held for as long, and in MySQL aborts failed with error 1205.

**Cause.** The standby needs `sync_relay_log = 1`, and so syncs each event of the log by itself. The primary's group commit does not help it. Once the load exceeds what it can sync, each vote waits behind the others and times out, and the aborts add more events.
A write to `keelwright_flush` keeps its row while it waits for the standby, which is the likely source of error 1205.

It repeats with no other fault if each of the standby's syncs is delayed by 10 ms. These are the commits of 25 transactions a second. Those first two runs did not record their disk's speed, so it is only the same picture.

| server | the primary's time-out | of 900, in 36 s with slow syncs | of 150, in the next 6 s without |
| --- | --- | --- | --- |
| MySQL | 300 ms | 0 | 141 |
| MySQL | 10 s | 0 | 138 |
| MariaDB | 10 s | 1 | 145 |

**Not tried.** It is a case of [open-26](open-26-more-is-admitted-than-can-be-finished.md): the service would have to admit far less. There was no time. Without `sync_relay_log` a standby's crash could lose a vote.

**Test.** `TestAServiceKeepsCommittingBesideASlowStandby` (`store/mysql`) is marked. In place of slow syncs, a proxy gives the standby 100 bytes of the log every 10 ms. At 50 transactions a second, none of the second 200 committed, in MariaDB or in MySQL.
Its control makes one transaction at a time beside the same standby.
