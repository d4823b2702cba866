# core-1004. One acceptor in a crash loop can stop a group of six

**Open.** Found by the outside search of the core.

**How it showed.** One acceptor of six died just after each start and was restarted at once, for 100 s, with every process on four cores. In two runs of four, commits fell to almost none, and had not recovered 50 s after the last restart. One run with a second between restarts, as shipped, was unharmed.

**Cause.** Each restart makes every member open a series of 32 epochs, and those are closed and copied one by one. Meanwhile `maintain` visits and gossips every live series, so the backlog slows its own clearing.

**Not yet tried.** Give each round of maintenance a fixed number of series. Close and copy unused epochs as one range. Put off opening a series for a member that keeps restarting.

**Test.** `TestAGroupCatchesUpInFiveSecondsAfterACrashLoop` (`internal/protocol`) shows the backlog: five seconds after 16 quick restarts, each member misses about 1,600 lists. It runs in virtual time, so it does not show the loss of CPU that stops the commits.
