# adopt-1. A store that was refused went on taking ordinary writes

**Fixed.**

**How it showed.** A service was started on the wrong database, and stopped with `ErrWrongStore`, which only its log said. A joined call got 409, so `Run` made eight tries and reported a conflict, which no alert counts.
An ordinary request wrote to that database and got 200. That write was lost when the service was pointed back at the right one.

**Cause.** A stopped service answered with `ErrWorkEnded`, which matches `ErrConflict`. The pool never asked whether its service had stopped.

**Fix.** From the refusal on, one error is the answer to a joined call, to each statement, commit and `Ping` of the pool, and to an embedded store's `Update`. It matches `ErrWrongStore` and no conflict, so a joined caller gets 503.
It leaves out the reason, whose generation is for the operator. A service that is closed in the ordinary way leaves its pool working.

**What remains.** Ordinary statements run between `Start` and the acceptors' answer. To hold them back would make every start of the application wait for the cluster. An embedded store that is refused can still be read, so that it can be compared with the right one.

**Tests.** `TestARefusedStoreTakesNoStatement` in both stores with a pool, and `TestARefusedStoreTakesNoUpdate`.

**Cost.** One atomic read for each statement and call.
