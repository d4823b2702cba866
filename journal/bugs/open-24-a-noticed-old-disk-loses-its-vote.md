# open-24. In an even group, an old disk that was noticed kept locks beside a majority

**Fixed.** Found by [the audit's `resumed-4`](../audit-findings.md).

**How it showed.** With one acceptor of four down and another resumed from a snapshot, transactions waited for 7.9 s.

**Cause.** An even group safely counts one old disk that nobody has noticed, but made the same disk abstain once it was noticed.

**Fix.** The disk keeps a trace of each incarnation that it gives up or has forgotten (`membership/lineage.go`). In a series that names one of those, one such disk counts in each quorum, and `force` counts it too. Empty, damaged and replaced disks still abstain.
A trace is an entry of the lineage that no series can name, so no format changed. A coordinator of `9d016a19` still has the disk abstain.

**Rejected.** To tell the same disk by how close its incarnations are needs no trace, but takes an empty disk for an old one once in 30,000 times.

**Tests.** `TestAnEvenGroupCountsAnOldDiskThoughItHasBeenNoticed` and `TestAnEvenGroupCountsNoSecondOldDisk` (`internal/protocol`), four groups with one or two noticed disks in `verify/model/zones`, and two planted bugs.

**Cost.** Eight bytes in each `Hello` for each trace, up to 256. A disk that has forgotten several restarts still abstains in the series from between them, and after about sixteen in all.
