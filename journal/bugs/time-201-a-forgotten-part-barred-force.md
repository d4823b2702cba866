# time-201. A part that another service had forgotten could be neither decided nor forced

**Fixed.**

**How it showed.** With `minOutcomeWait` raised to 30 ms, seed 53 of `TestRandomSchedules/many_old_disks` left a lock held. The constant had nothing to do with it: seed 401 did the same with the usual one.

**Cause.** Every disk had lost the opening of a series, and its lists. One service still held its part, and another's floor had passed it. That word counts towards no quorum, so no ballot could end.
But `force` was refused because every service was in reach, which was taken to mean that they could decide. It takes more than F bad disks, and no answer was wrong.

**Fix.** The services count as able to decide only while their answers can still lead to a value (`participantsCanDecide`, in `acceptor/operator.go`).

**Tests.** `TestAnOperatorCanReleaseWhatTheServicesCannotDecide` (`internal/protocol`), and the planted bug `forgotten-part-bars-force`.
