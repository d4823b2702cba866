# core-3104. One service's check let a restored ledger reuse another's lost indexes

**Open.** The consumer now gets an error once the loss is accepted, but may have trimmed the new entries unread by then. `TestAPositionFromBeforeARestoreTrimsNoNewEntry` (`store/embedded`) shows that. The attempt to break the fix of [part-1102](part-1102-updates-before-the-word-reuse-indexes.md) found it.

**How it showed.** A restored store had two services. The idle one lacked nothing and was served, and a consumer skipped its new entries with no error.

**Cause.** Any service's check vouched for the whole ledger.

**Fix.** The store keeps the first unchecked index for each credential's services, and a word renumbers from that of its own. A consumer that was not moved back then gets `ErrLedgerLost`. Trims wait only until the first check, since a service may have gone for good, so that consumer may have deleted the entries by then.

**Test.** `TestAServiceThatLacksNothingHidesNoOthersLossFromAConsumer`.

**Cost.** A word for a service that has long been away renumbers all the entries since it was last served.
