# core-1004. One acceptor in a crash loop can stop a group of six

**Fixed.** Found by the outside search of the core.

**How it showed.** One acceptor of six died just after each start and was restarted at once, for 100 s, with every process on four cores. In two runs of four, commits fell to almost none, and had not recovered 50 s after the last restart. One run with a second between restarts, as shipped, was unharmed.

**Cause.** Each restart made every member open a series of 32 epochs, and those were closed and copied one by one. Meanwhile `maintain` visited and gossiped every live series, so the backlog slowed its own clearing.

**Fix.**

- A round of maintenance, or of gossip, takes at most 64 live series, and 64 of those that still lack lists (`acceptor/rota.go`).
- A member opens six series as soon as it hears of restarts, and then one in ten seconds. Any other waits until nobody has restarted for 1.5 s, unless the last one has lost its majority (`putsOffSeries`, in `acceptor/mint.go`). The member that restarts counts its own unclosed series instead.
- A series that is opened in such a spell begins with four epochs, and empty lists are then copied up to eight times as fast.
- A service no longer searches all the floors once for each floor.

To close a range of epochs in one ballot was rejected, since it changes the messages and records of closing.

**Tests.** `TestAGroupCatchesUpInFiveSecondsAfterACrashLoop` (`internal/protocol`) and `TestARoundOfMaintenanceIsBoundedHoweverManySeriesAreOpen` (`acceptor`). The search's script ran once with each build, on three cores:

| build | restarts | failed calls | slowest call, ms | lists missing 10 s later |
| --- | --: | --: | --: | --: |
| before | 152 | 252 | 8,006 | 6,423 |
| after | over 200 | 0 | 101 | 0 |

In ten minutes of the same loop, with 644 restarts, no call failed and the slowest took 98 ms.

**Cost.** After many restarts a group catches up 1.5 s later, and the restarted member coordinates nothing new for as long. A disk that is emptied in such a spell counts as lost for the transactions of up to ten seconds more.
With thousands of series, floors rise a few seconds later. Each service is still sent the floor of every live series once a second. No format changed.
