# review-2. A standby on an old timeline passed for a copy

**Fixed.** Found by reading our assumptions beside PostgreSQL's documents.

**How it showed.** A failover left a listed standby on the old timeline, ahead of the new primary. It passed every check, and lacked the new write. A vote could then rest on a real standby that has `fsync` off.

**Cause.** Positions in the log compare only within a timeline.

**Fix.** A standby counts only while it receives the primary's timeline, by `pg_stat_wal_receiver`. That view needs `pg_read_all_stats`, so `Open` refuses a role without it, unless the standbys are `trusted`.

| option that needs no grant | why not |
| --- | --- |
| The timelines in the standby's control file | They follow a switch only at a restart point, so a healthy standby would not count for minutes after a failover. |
| Refuse a standby that is ahead of its primary | It costs a round trip, and misses the moment at which the primary passes it. |
| Ask for the grant only after a failover | That is the worst time to learn of it. |

**Test.** `TestAStandbyOnAnOldTimelineDoesNotCount` (`store/postgres/internal/standbys`).

**Cost.** Three more columns from the primary and one from the standby, in the same round trips.
