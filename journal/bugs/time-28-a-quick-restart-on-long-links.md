# time-28. On long links, a coordinator that restarts at once holds up the aborts that it left

**Open.** It takes a hung handler, a coordinator that is back within a second or so, and a round trip of 150 ms or more.

**How it shows.** In the simulator, with 5% loss, the coordinator is away for 700 ms. At 300 ms the slowest call of five seeds takes 7.4 s, with a lock held for 7 s. At 150 ms one run in ten took 5.1 s. If it stays away they take at most 4.7 s.

**Cause.** The restarted acceptor at once begins to close its old epochs. That outbids the others' recoveries, of which it knows nothing, just before they end. They wait for the closing, whose long messages are slow, and then outbid it and each other.

**Test.** `TestP4HoldsOnLongLinksWhenACoordinatorRestarts` (`verify/sim`), marked as expected to fail.

**Tried.** In `wakeClosing`, an acceptor begins no first closing ballot for four seconds after its start, unless a majority has restarted. All ten runs at 300 ms then take at most 4.6 s.
But those epochs are closed early on purpose: until then one more bad disk could turn a commit into an abort (`submitWindow`).
To wait only on long links failed, since a new session is taken to have a round trip of 10 ms until it has measured one.

**Left to try.** Take the first round trip from the handshake, or let a member put off a closing while it has recoveries in that epoch.
