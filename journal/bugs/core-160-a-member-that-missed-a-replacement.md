# core-160. A member that has missed a replacement counts as a lost disk, and locks wait

**Partly open,** in odd groups. It remains if the emptied member starts from a profile that is older than the replacement: by `--rejoin-if-empty`, or by `rejoin` while no peer that knows is in reach. It is a miss against P4 and D2. No outcome changes, and the wait ends when a member that knows is back (`TestAMemberThatHasMissedAReplacementWaitsOnlyForOneThatHasNot`).

**How it showed.** Simulator seed 71000768. A machine was replaced while two of five members were cut off. The new one opened a series with the other two, and then it and one of those went down, and the other lost its disk.
The three that were left, and every service, could not decide a transaction of that series until another member came back. In a group of three it takes one member that was cut off.

**Cause.** It is a cost of [core-9's fix](core-9-a-replaced-machine-changes-an-abort.md). A member that knows neither a series nor the replacement in its stamp counts as lost (`LostIn`, in `membership/member.go`), and at most F lost members count.

**Fix.** An empty disk starts from the current membership, and so tells the other of the replacement. The commands now list a new machine in the other acceptors' profiles too (`Authority.Informed`), and `rejoin` refuses a profile that a peer shows to be stale.

**Tests.** `TestAnEmptyDiskStartsFromTheCurrentMembership` (`cmd/keelwright`) and `TestAnEmptyDiskWithACurrentProfileDecidesWithAMemberThatHasMissedAReplacement` (`internal/protocol`). What remains is `TestLocksAreReleasedThoughAMemberHasMissedAReplacement` (`internal/protocol`), which is expected to fail.

**Why the rest stays.** A member that was only cut off has the same disk as the replaced machine would: neither has heard of the series or the replacement, and the id does not say which member was replaced.
To count it is to bring back core-9's first way, as the planted bug `replacement-leaves-no-stamp` does, in which an abort that was told becomes a commit. A stamp that named the member would be a new format for ids, and there was no time for that.
