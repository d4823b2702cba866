# limit-25. While an odd group's acceptor is away, nothing is pruned

**Open.** Found by a reading of the documents' warnings. `TestAnOddGroupPrunesWhileAMemberIsAway` (`internal/protocol`) shows it.

**How it showed.** Disks grow until all work is refused. The vetoes of an invented epoch or of a dropped series are never pruned either (open-42).

**Cause.** An odd group needs every member to close an epoch.

**Not yet tried.** Close an epoch with a majority and its services.
