# core-4. A profile without `group_size` believed a single acceptor

**How it showed.** With one acceptor listed and long links, the client and one service were told *committed*, and the other service *aborted*.

**Cause.** The size defaulted to the length of the list, and the direct path counted a majority by it.

**Fix.** `Accepted` carries the group's size, and `group_size` is required.

**Tests.** `TestAProfileThatListsOneAcceptorIsToldOnlyWhatIsSaved` (`internal/server`), which now gives a wrong size, and `TestBadProfiles` (`internal/config`).

**Cost.** One byte in each `Accepted`.
