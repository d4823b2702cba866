# core-160. A member that has missed a replacement counts as a lost disk, and locks wait

**Open,** in odd groups. It is a miss against P4 and D2. No outcome changes, and the wait ends when a member that knows is back (`TestAMemberThatHasMissedAReplacementWaitsOnlyForOneThatHasNot`).

**How it showed.** Simulator seed 71000768. A machine was replaced while two of five members were cut off. The new one opened a series with the other two, and then it and one of those went down, and the other lost its disk.
The three that were left, and every service, could not decide a transaction of that series until another member came back. In a group of three it takes one member that was cut off.

**Cause.** It is a cost of [core-9's fix](core-9-a-replaced-machine-changes-an-abort.md). A member that knows neither a series nor the replacement in its stamp counts as lost (`LostIn`, in `membership/member.go`), and at most F lost members count.

**Test.** `TestLocksAreReleasedThoughAMemberHasMissedAReplacement` (`internal/protocol`), which is expected to fail.

**Why it stays.** A member that was only cut off has the same disk as the replaced machine would: neither has heard of the series or the replacement, and the id does not say which member was replaced.
To count it is to bring back core-9's first way, as the planted bug `replacement-leaves-no-stamp` does, in which an abort that was told becomes a commit. A stamp that named the member would be a new format for ids, and there was no time for that.
