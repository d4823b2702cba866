# outside-1003. A temporal foreign key let a part commit on another's claim

**Fixed.**

**Found by** the outside search of what databases and brokers really promise.

**How it showed.** On PostgreSQL 18, a call committed within a lease that was only claimed. The lease's abort then failed for good.

**Cause.** The store looked for a held parent with `=`. The server compares a `PERIOD` by overlap, and a type such as `citext` by an operator that may be off the search path.

**Fix.** The batch and [the guard](../claimed-rows.md) compare by the key's own operators, from `conpfeqop`. `Open` refuses `Rows` for a table with such a key, since no guard could keep its parents.

**Tests.** `TestNoRowLiesWithinAPeriodThatIsOnlyClaimed`, and the case "an operator off the path" of `TestTheApplicationNeitherChangesNorRefersToAClaimedRow`.

**Cost.** Parts whose rows have such a key go one at a time.
