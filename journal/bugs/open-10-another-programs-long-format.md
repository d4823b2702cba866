# open-10. On MySQL, another program's long XA format makes a crash lose votes

**Open.** The testing of MySQL found it: after committed XA transactions with a `formatID` of 2^40, a crash lost 40 of 60 votes.

**Cause.** MySQL's parser takes 63 bits, InnoDB keeps 32, and recovery orders the names wrongly. [The journal](../testing-mysql.md#a-limit) says why no choice of name helps, and why the store cannot refuse.

**Test.** `TestOtherProgramsLongFormatsLoseNoVoteInACrash`, which is marked as a known bug.
