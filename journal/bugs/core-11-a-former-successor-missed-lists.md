# core-11. A former successor missed lists for ever

**How it showed.** `keelwright retire` was run again, and chose a younger successor. The first one still showed 192 missing lists, three retentions later.

**Cause.** `Status` counted lists that would never be offered.

**Fix.** It leaves out those of a group that hands over to another.

**Tests.** `TestAGroupThatIsNoLongerTheSuccessorMissesNoLists` (`internal/protocol`).

**Cost.** None.
