# check-35003. A group that the others know only as joining is not checked

**Open.** A reading of `keelwright add` found it, and a scripted test shows it. It has not been tried on real processes.

**How it shows.** A new group is active and has a commit. The older groups' majorities have not heard of the activation. A backup that lacks the commit starts, cannot reach the new group, and takes work.

**Cause.** A check passes over a joining group, which has decided nothing. `add` has the older groups save the new one only as joining. It sends the activation to everybody at once, and the new group passes it on, but neither waits for the older groups to save it.
So it takes an activation that the older groups miss, a cut between the groups from then on, and a store that goes back and cannot reach the new group either.

**A fix** would have the new group mint nothing until a majority of every older one has saved it as active. That changes how a group joins, and was not tried. To check joining groups too would stop every service that starts while an `add` is unfinished.

**Test.** `TestNoWorkBeginsWithoutAGroupThatTheOthersKnowOnlyAsJoining`, which is expected to fail.
