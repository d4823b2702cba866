# old-8. The relay can publish an event that a failover loses, or events out of order

**Open.** A review of the record at `aeb32630` found that it was not counted as a bug.

**How it shows.** In a database that no store has served with a standby, the relay waits only for the standby's acknowledgement. So it can publish an event that the standby has not applied, and that a failover loses. That is what remains of [sql-3102](sql-3102-the-outbox-counted-a-stopped-standby.md).
In PostgreSQL, events of one key can be published out of order if the table's sequence is set back while a relay runs. [The guide](../../docs/guides/outbox.md) warns of that.

**A fix** for the first would be to refuse a standby that no store has checked. It was not tried.

**Test.** `TestEventsKeepTheirOrderThoughTheirSequenceIsSetBack` (`verify/e2e/outbox`), which is expected to fail. None shows the standby yet.
