# core-10. A group begun on empty volumes never trusted its disks

**How it showed.** In a cluster from the Helm chart, locks were still held a minute after one disk was lost, and a restarted pod was not ready while another was away. This is also disk-1.

**Cause.** A new disk was trusted only once F trusted peers had told it of every series, and such a group never had one. It cannot tell its first start from the loss of every disk.

**Fix.** It need not tell. Once all its members have met, it takes a random number, its *founding*, and stamps that on the ids of its series (`protocol/era.go`). Its disks are trusted about those series, and count as lost in any other. No flag or setting is needed.

**Tests.** `TestAGroupThatBeganOnEmptyVolumesSurvivesOneLostDisk`, `TestAGroupThatLostEveryDiskDoesNotGuessAboutItsEarlierLife` and `TestMembersAgreeOnTheirFoundingThoughOneRestartsDuringIt` (`internal/protocol`), and those in `internal/server/empty_volumes_test.go`. `TestRandomSchedules` and the simulator now also begin on empty volumes. Two planted bugs.

**Cost.** The formats of [core-9](core-9-a-replaced-machine-changes-an-abort.md). The stamp has 16 bits, so about one group in 65,000 that has lost every disk draws its old founding again, and may then commit a held transaction whose abort only a client had heard of.
If member 0 dies in the very moment of the founding, the members can take different ones. That costs no answer, but leaves them with the old wait.

**Tried.** Simply trusting a disk that has met all its peers. A group that has lost every disk then commits what a client was told had aborted; that is the planted bug `every-founding-is-the-first`.
