# open-9. More than F disks can go back before the group has caught up

**Partly open.** What is left of it is [core-8](core-8-more-than-f-old-disks.md), which has the test. The audit [found it](../audit-findings.md#findings).

**How it showed.** Disks came back old ten seconds apart, and 974 applied commits were then said to have aborted.

**Cause.** A disk cannot be mended before it hears from a peer, so there must be a window in which others can go back too. Its five seconds are this design's.

**Fix.** Once a majority has restarted, the services are asked before any such abort, so one that has applied its part is heard. That does not cover an outcome that no service has saved, or acceptors that are resumed from snapshots of their memory, which do not restart.
