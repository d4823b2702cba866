# open-10. On MySQL, another program's long XA format makes a crash lose votes

**Open.** The testing of MySQL found it: after committed XA transactions with a `formatID` of 2^40, a crash lost 40 of 60 votes.

**Cause.** MySQL's parser takes 63 bits, InnoDB keeps 32, and recovery orders the names wrongly. [The journal](../testing-mysql.md#a-limit) says why the store cannot refuse.

**A fix to try.** Our names are the greatest that InnoDB can keep, and a long format is greater still. But nothing is less than the format 0 with an empty global part, which MySQL 8.4.2 accepts.
With plain XA, beside sixty committed transactions of the format 2^40, two crashes kept 60 of 60 such names, and 5 of 60 of the greatest.

That leaves a name only the 64 bytes of its branch. So every part would need a row in `keelwright_copy`, at one more flush, and a service's name of over 22 bytes would have to be looked up there.
Earlier replicas would not list such parts, so it also needs a new version of the tables. It has not been built.

**Test.** `TestOtherProgramsLongFormatsLoseNoVoteInACrash`, which is marked as a known bug.
