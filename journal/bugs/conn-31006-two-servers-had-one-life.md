# conn-31006. After a failover between MySQL servers that started in the same second, the service took a row that its held part had locked

**Partly open:** a part that 0.2.0 prepared keeps the old gap. That is known from reading, and no marked test shows it yet. It was found by the search of the connectors and their leads at `aeb32630`.

**How it showed.** An account was closed beside an invoice that excluded that, in three runs of three. The servers had agreed in the last byte of their ids as they started.

**Cause.** A server's life was the second of its start and that byte, so the new primary passed for the one that had the locks.

**Fix.** The life has a hash of the whole id, the host and the port too. A part's row has that in a field of its own, before the number that 0.2.0 reads, so the two releases can run side by side. A part that 0.2.0 holds has the old gap.

**Tests.** `TestAHeldPartsServerIsKnownByItsWholeID` and `TestTheNoteOfALifeSuitsTheReleaseBefore`.

**Cost.** Up to nine more bytes in one row of a part that locks.
