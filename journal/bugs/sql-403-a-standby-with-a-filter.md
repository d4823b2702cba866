# sql-403. A MariaDB standby with a replication filter could be promoted without its commits

**Fixed.** It was found by reading. A test then showed a commit missing from the promoted standby.

**Cause.** The standby acknowledges what it receives, and filters it afterwards. The primary cannot see that. The first fix refused a promoted server that had a filter, which missed one that had been removed by then, or was on a named connection.

**Fix.** The store reads the filters of all of a standby's connections [each time that it counts that standby](../a-standby-counts-once-it-has-applied.md), so no vote rests on one that has any. It logs such a standby even while another counts. That page has the cost.

**Tests.** `TestNoVoteRestsOnAStandbyThatCouldLoseIt` and `TestAStandbyWithAReplicationFilterGivesNoAnswersOncePromoted` (`store/mysql`).
