# join-11. A relay that could not publish kept the others from taking over

**How it showed.** One replica's NATS client had given up. After 20 s an event was still unsent, beside a healthy relay.

**Cause.** The relay renewed its lease whatever became of its batch.

**Fix.** After any failure it ends its lease, and waits a second, in which the others look twice.

**Tests.** `TestARelayThatCannotPublishLetsAnotherTakeOver` (`verify/e2e/brokers`).

**Cost.** A failure is tried again after a second, not half of one.
