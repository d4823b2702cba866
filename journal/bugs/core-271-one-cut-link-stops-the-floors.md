# core-271. A service that cannot reach one acceptor of an odd group raises no floor

**Fixed.** No answer was wrong.

**How it showed.** The acceptors reached each other, so epochs closed. The service reached two of three, and worked, but never pruned or settled. By reading, it was refused once it kept 65,536 lists past the retention.

**Cause.** A floor hides the loss of a part, so [a process took one only from a wide quorum](../a-mark-covers-commits.md#the-rule). In an odd group that is every member.

**Why a majority was not enough.** A commit that its own ballot saves is listed by a majority. But a closing can choose one that a single member has accepted, and its list does not say whose that is, so nobody else held the floor back.
By reading, an even group had that gap all along, since its wide quorum is a majority.

**Fix.** A member that is asked to close an epoch first passes on that epoch's commits that no mark covers. Whoever is given one that it lacked passes them on again with the list, for the members that the first cannot reach.
A process then takes a floor from a majority, if every member in its reach agrees. The message and the record are those by which a new disk inherits, and 28b0bb78 ignores both.
A service that is at work has no such commit, so a closing only looks at each service's oldest position. That was not timed.

Three things had to go with it.

- A member skips what it has accepted itself, or has been given already. Otherwise a dead service's list would grow with every round of a closing. One that comes after the epoch has closed can still be listed twice, which is harmless.
- Inherited commits made every service check its list. They now make only their own do so.
- They can be older than the member's own, so they no longer count as the later seconds that let it drop one.

At first what was passed on was not acknowledged, so a service that could not reach that member could still miss the loss. A closing [now waits for the receipt](../only-a-mark-covers.md).

**Tests.** In `internal/protocol`: `TestAServiceThatReachesOnlyAMajorityStillSettles`, `TestACommitThatOnlyAClosingChoseIsShownByTheOtherMembers` and the three after it, all in a group of three.
The model is `TestNoMajorityGivesAFloorAboveACommitThatAClosingChose`, for three to six. Four bugs are planted.
