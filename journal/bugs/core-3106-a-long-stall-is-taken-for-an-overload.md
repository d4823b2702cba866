# core-3106. After a long stall, a service with slow steps refuses work for ten seconds

**Fixed.** The outside search of [stress-1001's fix](stress-1001-an-overload-of-keyed-calls.md), which caused it, found it.

**How it showed.** A service made 300 steps a second that each took a second, and what its handler depends on stalled for 3.5 s. Then 1,500 to 1,800 later calls failed as *busy*, over 10 to 14 s. At `9d016a19`, 217 did.

**Cause.** Leases went on ending for over half a second, as they do under overload. So the limit fell to 32, and it grows by only about a third in each handler's time (`steps/capacity.go`).

**Fix.** The overload ends if nothing was prepared while the leases ended, and an eighth of the backlog then is, in good time. In a queue, each would have waited as long as those before it.
In one run of the search's script, 232 later calls failed, all within 2 s. With a stall of 5 s, 1,104 still did, over 8 s.

So each limit now remembers what was carried before the stall, and the first work that succeeds restores that. The same goes for a client's and a coordinator's limit on slow work (`flow/limit.go`).
With 20 clients and a stall of 5 s, 82 later calls failed, all within 2 s. With one client, none did. After a stall of 9 s, 404 of one client's did, also within 2 s.

**Tried.** A limit that grew faster while work took no longer than it does alone left 1,409 failures. A quarter of the backlog, in place of an eighth, left 1,604.

**Tests.** `TestASlowServiceRefusesNothingFiveSecondsAfterAStall` (`internal/steps`) and `TestASlowServiceGetsAllThatItIsOfferedSoonAfterAStall` (`flow`).

**Cost.** If a real overload looks like this, its excess times out for another lease before it is shed.
