# open-10. On MySQL, another program's long XA format makes a crash lose votes

**Open.** The testing of MySQL found it: after committed XA transactions with a `formatID` of 2^40, a crash lost 40 of 60 votes.

**Cause.** MySQL's parser takes 63 bits, InnoDB keeps 32, and recovery orders the names wrongly. [The journal](../testing-mysql.md#a-limit) says why the store cannot refuse.

**Tried.** Our names are the greatest that InnoDB can keep, and a long format is greater still. So the store was given the least ones instead: the format 0, an empty global part, and all the rest in the branch.
That only moves the bug. These are the votes that a crash kept, of 30, on MySQL 8.4.2. Two runs gave the same.

| the other program's committed transactions | greatest names | least names |
| --- | --- | --- |
| the format 2^40 | 10 | 30 |
| an empty global part, with the default format and thirty branches | 30 | 20 |
| all named by `XA START ''` | 30 | 20 |

A program that leaves its id empty by mistake is no less likely than one with a format of over 32 bits, which Java's interface cannot even give. The least names would also cost each part a flush, and need a new version of the tables. So the change was undone.

**Why no name is safe.** The server takes one name for less than another if its format is, or if the rest of it is. A name can be lost whenever some other is greater in one way and less in the other.
A longer format than ours always exists, so the rest of ours must be the least there is, which is two empty strings. Only one transaction at a time can have that name.

**Why no refusal helps.** Take two runs that are the same until a vote. In one, another program then uses a long format for the first time, and the server crashes. XA needs no privilege, so no grant or setting tells the runs apart, and the store could only refuse every MySQL that has a binary log.

**Test.** `TestOtherProgramsLongFormatsLoseNoVoteInACrash`, which is marked as a known bug. `TestACrashLosesNoVoteWhateverNamesOtherTransactionsHave` has an empty name too.

**Left to try.** A second reader found nothing, short of an operator's acceptance of the risk, as for MariaDB.
