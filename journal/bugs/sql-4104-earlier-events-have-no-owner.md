# sql-4104. In a shared database, events that 9d016a19 left go to any service's broker

**Open.** It remains of [lang-4003](lang-4003-a-relay-took-another-services-events.md), and the attack on that fix found it.

**How it showed.** Two services were upgraded with a backlog. 208 events went to the wrong broker, as they would have before. 18 were sent twice, since each service's relay now has a lease.

**Why no fix exists.** Such an event does not say whose it is, and nor does one from a pool of `sql.Open`. Its row is the same whichever service added it, and to publish none would strand every lone service's backlog. The changelog has the upgrade step.

**Test.** `TestNoRelayTakesAnEventThatAnotherServiceLeftBeforeItsUpgrade` (`verify/e2e/outbox`), which is marked as a known bug.
