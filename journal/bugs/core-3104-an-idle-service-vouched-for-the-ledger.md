# core-3104. One service's check let a restored ledger reuse another's lost indexes

**Fixed.** The attempt to break the fix of [part-1102](part-1102-updates-before-the-word-reuse-indexes.md) found it.

**How it showed.** A restored store had two services. The idle one lacked nothing and was served, and a consumer skipped its new entries with no error.

**Cause.** Any service's check vouched for the whole ledger.

**Fix.** The store keeps the first unchecked index for each service, and a word renumbers from that of its own. A consumer that was not moved back then gets `ErrLedgerLost`. No trim passes the lowest of those indexes, so it cannot have deleted the entries meanwhile.

**Tests.** `TestAServiceThatLacksNothingHidesNoOthersLossFromAConsumer` and `TestAPositionFromBeforeARestoreTrimsNoNewEntry`.

**Cost.** A word for a service that has long been away renumbers all the entries since it was last served. The ledger grows while a service stays unserved after an `Open`. The log says so every ten minutes, and names `WithRetiredServices` for one that has gone for good.
