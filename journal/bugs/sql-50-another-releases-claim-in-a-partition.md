# sql-50. Another release's claim was missed in a partition, or behind a newer foreign key

**How it showed.** As [sql-36](sql-36-a-claim-of-another-release.md) did: a take or a row got its vote, and rested on a row that was only claimed.

**Cause.** The tables to look out for were listed by name, in `Open`.

**Fix.** While there is such a claim, each batch finds them in the catalog, with all their partitions.

**Test.** `TestAnotherReleasesClaimIsSeenThroughPartitionsAndNewerKeys` (`store/postgres/reserve`).

**Cost.** That query, during such an upgrade.
