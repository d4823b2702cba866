# conn-39503. Just after a MySQL switchover, an order to end a lock wait can reach the other server's session

**Open.** It was found by reading, in [the work on switchovers](../mysql-switchovers.md#what-is-left), and has not been run.

**How it would show.** A waiting statement on the other server fails, and its transaction aborts. No answer is wrong.

**Cause.** The order names a session by its number alone. Until the stale connections are dropped, it can reach a session with that number on the other server. No fix has been tried.

**Test.** None yet.
