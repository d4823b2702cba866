# open-10. On MySQL, another program's long XA format makes a crash lose votes

**A limit.** Verdict of a second reading (model-labelled): confirmed. Nothing shows before a vote that another program will use such a format after it.
Its test is `TestOtherProgramsLongFormatsLoseNoVoteInACrash` (`store/mysql`).

The store now refuses work once it has seen such a format. The votes that it gave before that can still be lost. The testing of MySQL found it: after committed XA transactions with a `formatID` of 2^40, a crash lost 40 of 60 votes.

**Cause.** MySQL's parser takes 63 bits, InnoDB keeps 32, and recovery orders the names wrongly. MySQL 9.6.0 is no better: under plain XA a crash kept 7 of 30 prepared transactions there, as on 8.4.2.

**Fixed in part.** The server keeps a sample of each form of statement for each database. `Open` looks among those for an XA statement with a long format, and so does the store every two seconds. If there is one, it gives no vote, says why, and goes on finishing its parts.
Its own transactions begin with `XA BEGIN`, so they do not replace another program's sample of `XA START`. Recovery reads only the last binary log, so the refusal lasts until that has been rotated. After `FLUSH BINARY LOGS` the same crash kept 30 of 30.
To read the log itself would miss nothing, but needs a privilege that shows every database's changes. `events_transactions_history` cuts a format to 31 bits, and forgets a session that has ended.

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

**Why no refusal is enough.** Take two runs that are the same until a vote. In one, another program then uses a long format for the first time, and the server crashes. XA needs no privilege, so no grant or setting tells the runs apart, and the store could only refuse every MySQL that has a binary log.

A sample can also miss: if the program mostly uses short formats in that database, if the table of samples is full or turned off, or if it has just been emptied, as by a restart.

**Tests.** `TestNoVoteIsGivenOnceAnotherProgramIsSeenToUseALongFormat` (`store/mysql`). `TestOtherProgramsLongFormatsLoseNoVoteInACrash` shows what is left, and is marked as a known bug. `TestACrashLosesNoVoteWhateverNamesOtherTransactionsHave` has an empty name too.

**Cost.** Two queries every two seconds, of which one scans the samples. Any user of the server who gives such a format stops its services' new work until an operator acts.
