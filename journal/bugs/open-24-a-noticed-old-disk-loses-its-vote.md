# open-24. In an even group, an old disk that is noticed keeps locks beside a majority

**Open.** Found by [the audit's `resumed-4`](../audit-findings.md). `TestAnEvenGroupCountsAnOldDiskThoughItHasBeenNoticed` (`internal/protocol`) shows it.

**How it showed.** With one acceptor of four down and another resumed from a snapshot, transactions waited for 7.9 s.

**Cause.** An even group safely counts one old disk that nobody has noticed, but makes the same disk abstain once it is noticed.

**Not yet tried.** Count at most one disk that is the series' own and has gone back. That needs two noticed disks in the model of zones first.
