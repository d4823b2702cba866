# core-210. A remembered verdict hid a fork

**Fixed.** It came with 10739e30, an attempt at [core-171](core-171-a-dropped-mark-looks-like-a-fork.md), and was in no release.

**How it showed.** In a scripted schedule. A copy worked while its original was away. The copy's next process set the last one aside on one board, and died. The original came back, saw that board, and then could reach only the other two.
It was served as a restored backup, without the copy's work, and no fork was reported, even once every acceptor was in reach.

**Cause.** The original remembered that the copy's writer had been set aside, and so took it for no fork. But the judge was on the copy too, and its mark, which would have shown the fork, was on the board that was out of reach.

**Fix.** The attempt was undone.

**Test.** `TestAVerdictOnABoardOutOfReachHidesNoFork` (`internal/protocol`).

**Cost.** All of core-171 is open again.
