# open-24. In an even group, an old disk that is noticed keeps locks beside a majority

**Open.** Found by [the audit's `resumed-4`](../audit-findings.md). `TestAnEvenGroupCountsAnOldDiskThoughItHasBeenNoticed` (`internal/protocol`) shows it.

**How it showed.** With one acceptor of four down and another resumed from a snapshot, transactions waited for 7.9 s.

**Cause.** An even group safely counts one old disk that nobody has noticed, but makes the same disk abstain once it is noticed.

**Tried, and undone** (`5d29b798`). Each quorum counted one disk that is the series' own and has gone back. The test passed, and so did `resumed-4`, twice, with no lock over 3.3 s beside a majority. So did the model of zones, with two noticed disks.
But we had not modelled a noticed disk beside a silent one. There the rule gave a wrong answer where the group used to wait ([core-4111](core-4111-a-noticed-disk-voted-beside-a-silent-one.md)).

**Why it stays.** A and C have no record, B is known to be old, and D is down. Either nothing was chosen, or B, C and D saved a commit and C has gone back too. The three hold the same each time, so they wait in both or abort in both.
The second history has one more old disk than is promised, but a wrong answer is worse than a wait. To count B only if the others have not restarted would leave that answer to a C which is resumed from a snapshot. That was not built.
