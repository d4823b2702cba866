# core-3. A store discarded a committed part once its list had expired

**How it showed.** A backup that held a prepared part was restored after the retention. The other service had applied its part, and this one discarded its own.

**Cause.** A participant took *expired* for *aborted*. That is true only of a store that has kept its word that it held nothing in the epoch.

**Fix.** Each series remembers, for each service, the last dropped list that named it (`retention/named.go`). Above that, *expired* proves an abort. Otherwise the service keeps the part and logs an error, and `keelwright force` releases it.

**Tests.** `TestARestoredStoreDoesNotDiscardACommittedPart`, `TestAnEmptyStoreCannotSettleForTheRealOne` and `TestARestoredStoreDoesNotDiscardOnTheWordOfAnAcceptorThatWasAway` (`internal/protocol`). `TestForcingWhatARestoredStoreHolds` (`cmd/keelwright`) runs the command on such a part.

**Cost.** A restored store may need an operator, even for a part that aborted. A series keeps about six bytes for each of its services, for good: 2.4 kB with 400, written again at each checkpoint. Heartbeats leave that out. The formats changed, and earlier data is refused.

**Rejected.** One number for all the services, with exceptions, is smaller. But a service that some acceptor had never met would then need an operator with no restore at all.
