# sql-4104. In a shared database, events that 9d016a19 left go to any service's broker

**Open.** It remains of [lang-4003](lang-4003-a-relay-took-another-services-events.md), and the attack on that fix found it.

**How it showed.** Two services were upgraded with a backlog. 208 events went to the wrong broker, as they would have before. 18 were sent twice, since each service's relay now has a lease.

**Cause.** Such an event does not say whose it is, and nor does one from a pool of `sql.Open`. The changelog has the upgrade step.

**Not tried.** A relay could hold such events, loudly, once `keelwright_relay` shows a second service. That would not cover the time before that service's relay first starts.

**Test.** `TestNoRelayTakesAnEventThatAnotherServiceLeftBeforeItsUpgrade` (`verify/e2e/outbox`), which is marked as a known bug.
