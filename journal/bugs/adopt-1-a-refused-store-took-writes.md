# adopt-1. A store that was refused went on taking ordinary writes

**Fixed.**

**How it showed.** A service was started on the wrong database, and stopped with `ErrWrongStore`, which only its log said. A joined call got 409, so `Run` made eight tries and reported a conflict, which no alert counts.
An ordinary request wrote to that database and got 200. That write was lost when the service was pointed back at the right one.

**Cause.** A stopped service answered with `ErrWorkEnded`, which matches `ErrConflict`. The pool never asked whether its service had stopped.

**Fix.** From the refusal on, one error is the answer to a joined call, to each statement, commit and `Ping` of the pool, and to an embedded store's `Update`. It matches `ErrWrongStore` and no conflict, so a joined caller gets 503.
It leaves out the reason, whose generation is for the operator. A service that is closed in the ordinary way leaves its pool working.

**In the libraries.** Ordinary statements never reach the agent, which exits. So it leaves a file beside its socket, and a library looks for that before each one. The agent removes it when it is next admitted.
An event on the socket would miss a program that starts after the exit, and an agent that is refused at its start has greeted nobody. A note in the database would write to what may be another service's store. To refuse whenever the agent is absent would stop ordinary work in each of its outages.

**Before the verdict.** A program's first statements, such as a migration's, came before the acceptors' answer even in a healthy cluster. Now, in every language, no ordinary statement runs until the store has been admitted once since the program started. Java's `connect` already waited, and an embedded store's `Update` already returned only once it was on record.

Take two starts while the acceptors are silent: one on the service's store, and one on a backup of it, whose original went on elsewhere. The process sees the same in both, since only the acceptors know of the later work. So it runs an ordinary statement in both, or in neither.

| option | why not |
| --- | --- |
| Wait two seconds, and then run. | It was the first fix. It kept a program working that restarts in an outage, at the price of a confirmed write in the wrong store. |
| Let reads through. | A read at a backup denies a commit, and only the server knows whether a query writes. |
| Wait for as long as the context allows. | The libraries' statements have no context, and in an outage they would take every thread. |
| Wait until 30 seconds after the start, and from then on fail at once. | Chosen. The libraries already give an agent that long to start beside them. |

The libraries no longer ask the database whether it is a shard, since the agent has always said so by then.

**What stays as it was.** A database that is exchanged under a running service is used until its next check. An embedded store that is refused can still be read, so that it can be compared with the right one.

**Tests.** `TestARefusedStoreTakesNoStatement` and `TestAFirstStatementAwaitsTheVerdict` in both stores with a pool, `TestARefusedStoreTakesNoUpdate`, and `TestARefusedDatabaseTakesNoOrdinaryWriteInAnyLanguage` (`verify/e2e/languages`).

**Cost.** In Go, an atomic read and a test of a channel for each statement. In a library, one `stat` for each ordinary statement. A service that starts in an outage does no ordinary work until that is over. Nor does a new or restored one while its name cannot be saved widely.
