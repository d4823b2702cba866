# sql-1017. `Take` said "sold out" of stock that a `Custom` only held

**Fixed.**

**Found by** the outside search of the SQL stores. [record-2005](record-2005-two-programs-took-one-key.md) showed the same for a counter that another program had declared by another key.

**Cause.** The store counted as held only the takes that its own program had declared.

**Fix.** When a `Custom` or a trigger lowers a counter before the vote, the guard gives its part a lock for that row. A `Take` that does not fit is a conflict while any such part is held, or any undeclared take of that column.
To try the held parts' `Cancel`s was rejected: one slow statement would then fail every batch that has a refusal.

**Test.** `TestNothingIsSoldOutThatAPartOnlyHolds` (`store/postgres/reserve`).

**Cost.** The amount is not known, so a take that could never fit is a conflict too until that part has ended. Parts whose triggers lower a counter go one at a time.
