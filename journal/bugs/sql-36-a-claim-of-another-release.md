# sql-36. A committed `Take` vanished with a row that another release had claimed

**How it showed.** A release added a `Unique` for a table. A replica of the release before took from a row that was only claimed, and committed. The claim's abort deleted the row. A foreign key to it got a vote too.

**Cause.** [sql-2](sql-2-a-take-from-a-claimed-row.md)'s check knows only the replica's own declarations.

**Fix.** While a part holds a claim by a declaration that a replica lacks, that replica gives a conflict for any `Take` from the table, and any row with a foreign key to it.

**Test.** `TestNoPartRestsOnARowThatAnotherReleaseHasClaimed` (`store/postgres/reserve`).

**Cost.** Conflicts during such an upgrade, unless the declaration is deployed before its first use, as the guide says. A batch that follows another replica's makes one more query. [sql-50](sql-50-another-releases-claim-in-a-partition.md) was a hole in this.
