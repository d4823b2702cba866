# sql-2101. After a broker's outage, relays took the lease from each other and published nothing

**Fixed.** The fixes of [case-1004](case-1004-stuck-events-stopped-the-outbox.md) and [lang-2007](lang-2007-an-event-that-the-standby-lacked.md) caused it, and it was never released.

**Found by** the search that tried to break the SQL stores' fixes.

**Cause.** To read past 100,000 stuck events took longer than the lease. A relay that had lost its lease threw its batch away, and the next did the same.

**Fix.** A relay renews its lease between pages, and sends what it has read whoever has the lease. A pass for retries ends once it has seen each failed line.

**Test.** `TestARelayPublishesWhatItHasReadThoughItsLeaseHasRunOut` (`verify/e2e/outbox`).

**Cost.** Such a batch may be sent twice, with the same ids.
