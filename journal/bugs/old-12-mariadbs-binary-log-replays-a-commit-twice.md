# old-12. A replay of MariaDB's binary log can apply a commit twice

**Open.** A review of the record at `aeb32630` found that it was not counted as a bug.

**How it shows.** After a crash, MariaDB's binary log may have a commit twice, or a part that never ends. A restore to a point in time that replays it is then wrong.

**Cause.** MariaDB does not reconcile XA with that log when it recovers. The fix of [case-1010](case-1010-a-crash-spoils-the-binary-log.md) only took the log out of [the guide's recipe](../../docs/guides/backups.md).

The guide's script now refuses a dump of MariaDB. A replay by hand is still wrong, and MariaDB still has no restore to a point in time.

**Test.** `TestTheGuideRestoresMySQLToThePointOrFails` (`verify/docs`) shows the refusal. None shows the replay.
