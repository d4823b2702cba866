# open-18. In an even group, a series can name a dead disk for a healthy member

**Open.** The simulator found [the part that is fixed](../even-groups.md#what-is-left).

**How it showed.** The member abstains in that series, so the group survives one loss fewer there than it promises. No answer is wrong.

**Cause.** For a member that is out of reach, an opener names the disk that most of the others last heard of. They may not have met the new one. No further fix has been tried.

**Test.** `TestAnEvenGroupCountsANewDiskInASeriesThatOpenedAfterIt` (`internal/protocol`), in which four of six are up and locks outlast five seconds.
