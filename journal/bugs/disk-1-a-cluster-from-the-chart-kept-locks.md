# disk-1. A cluster from the Helm chart kept locks after one lost disk

This is [core-10](core-10-a-group-begun-on-empty-volumes.md), seen with real servers. That file has the cause, the fix and its cost.

**Tests.** `TestLocksAreReleasedWithOneBadDiskInAClusterFromTheChart`, `TestARestartedAcceptorFromTheChartIsReadyWithAMajority` and `TestOneCredentialCannotFillTheDisksOfAClusterFromTheChart` (`internal/server`).
