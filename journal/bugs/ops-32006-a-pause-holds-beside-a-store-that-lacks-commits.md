# ops-32006. `keelwright pause` says that it held beside a restored store that is known to lack commits

**Fixed.** It was found by the search of the operator's tools at `aeb32630`.

**How it showed.** A store was restored by the guide, and lacked one booking that another service had. `keelwright pause` exited 0 with "The pause held", and the report that it ran had half of that booking. It did so both before `keelwright lost` had run and after that had listed the part. Once the part was repaired, the report was whole. The pause loses nothing itself, but a scheduled backup or report in that time is vouched for wrongly.

**Cause.** `tellWhatIsHeld` (`internal/service/held.go`) objects to a held part, a move and a restored shard's doubt. It does not look at the restores whose books are not whole, which the same process keeps for `status`.

**Fix.** A store objects to a pause until its latest restore is marked as repaired, which is also when `status` stops warning. It reads that mark for each question. The objection is an ordinary failure, so the command of 0.2.0 heeds it too, but a service of 0.2.0 does not raise it.

**What we considered.** The pause could run the command and then exit with an error. But the guide says to use no result of such a pause, and callers would have waited for nothing. So it is refused in its first round, before any work is held back.

**Test.** `TestNoPauseHoldsBesideARestoredStoreUntilItIsRepaired` (`verify/e2e/restore`) asks before the loss is listed, after that, and once it is repaired.

**Cost.** Nothing for a booking. A store that has ever been restored reads one floor for each question of a pause. After a restore, scheduled backups and migrations that use a pause fail until the repair is complete, even if nothing was lost and `keelwright lost` only has to find that.
