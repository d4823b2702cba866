# core-9004. An emptied disk cannot join a group whose other members are all spares

**Open.** It came with [spares](../spares.md#what-is-left). No answer is wrong.

**How it showed.** Spares had taken three seats of four, and the last of the first machines lost its disk. Started with `--spare`, it logged that no member answers, and the group stayed at a bare majority.
A spare that loses its disk late in a group's life does the same. A service that restarts with such a profile keeps its locks until it is given a newer one.

**Cause.** The layout was on the disk, and the profile lists only machines that have gone. A spare's word on its own seat is never taken, so it would not help that the members dial it.
`revoke` brings the folder's profiles up to date, but not a spare's, nor that of an acceptor that has changed seats.

**Until it is fixed,** run `revoke` for a machine that has gone, and then `issue spare` for the emptied one. The new profile lists the present members.

**A fix** would have the members sign each change of seat, so that a process could follow the chain from the machines of its profile. It was not tried.

**Test.** `TestAnEmptiedDiskJoinsAMajorityOfSpares` (`cmd/keelwright`) is marked. The simulator avoids the case, in `keepAGuide`.
