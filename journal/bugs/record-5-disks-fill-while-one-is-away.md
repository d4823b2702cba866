# record-5. While one acceptor was away, the others' disks filled

**How it showed.** By arithmetic: after about six hours at peak both other disks fill together, and the group stops with locks held. No alert watched free space.

**Cause.** An epoch closes only when every member answers, so nothing is pruned meanwhile.

**Fix.** Each acceptor keeps a reserve, and tells its peers when only that is left. New transactions are refused while every majority in reach includes such a disk, so what is pending still ends, and there is room to catch up. A metric and an alert give four hours' warning.

**Tests.** `TestNewWorkIsRefusedBeforeADiskThatTheMajorityNeedsFills` (`internal/server`), and the alert's in `deploy/alerts_test.yml`.

**Cost.** A byte in `Hello`. The reserve is 256 MiB and a third of the archive, so the archive can use three quarters of a volume.

Pruning without the absent member was not built. Its disk may hold the only copy of what an old disk has lost, so a closing without it could change an outcome.
