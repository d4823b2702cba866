# conn-31005. In a bounded pool, a joined handler and ordinary requests waited for each other

**Open.** It was found by the search of clients and connectors at `aeb32630`.

**How it showed.** A service called `SetMaxOpenConns(10)` on the pool of `OpenDB`. Between a joined handler's two statements, twelve ordinary requests came for the row that it had written. They stalled for 2.6 s, and `Run` aborted after two such tries. With no bound it committed at once.

**Cause.** A joined statement runs on its work's connection, but still needs a place in the pool of `database/sql`. The work keeps its rows between statements, and not that place. The database cannot see the circle.

**Fix.** None has been tried. The store could break the circle when it sees one, or offer a bound that counts only plain connections. Until then, leave that pool unbounded, and bound the requests instead.

**Test.** `TestAJoinedHandlerGoesOnWhileOrdinaryRequestsFillItsPool` (`store/postgres`) is marked as a known bug.
