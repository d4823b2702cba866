# open-29. If every member restarts after a replacement, older transactions wait as after a blackout

**Open.** Found by reading; see [what was left](../a-failover-is-a-start.md#left-as-it-is).

**How it showed.** In an odd group or its successor, a transaction or lookup from the half minute before the replacement waits for all its services.

**Cause.** A member notes only in memory which epochs closed while a majority had run all along.

**Not yet tried.** Save that note with the series, and hand it to a successor. That changes a format.

**Test.** `TestARestartOfEveryMemberAfterAReplacementHoldsUpNoLookup` (`internal/protocol`).
