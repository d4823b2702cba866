# core-10. A group begun on empty volumes never trusts its disks

**Open.**

**How it showed.** In a cluster from the Helm chart, locks were still held a minute after one disk was lost. This is also disk-1.

**Cause.** `Disk.IsInformed` needs F informed peers, and such a group never has one.

**Tests.** `TestAGroupThatBeganOnEmptyVolumesSurvivesOneLostDisk` (`internal/protocol`), and two in `internal/server/empty_volumes_test.go`, which are expected to fail. The third there passes since disk-2 was fixed.

**Tried.** Dropping that condition passes the first, but is safe only once [core-9](core-9-a-replaced-machine-changes-an-abort.md) is fixed.
