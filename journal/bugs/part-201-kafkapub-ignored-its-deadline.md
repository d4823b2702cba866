# part-201. The Kafka publisher ignored its deadline

**How it showed.** With a broker that had stopped answering, it was still blocked 45 s into a deadline of 1 s.

**Cause.** The client does not give up a record that it has sent.

**Fix.** The publisher waits on its context too, and a later try joins the wait. See [durable-events.md](../durable-events.md).

**Test.** `TestASilentKafkaBrokerHoldsAPublisherOnlyUntilItsDeadline` (`verify/e2e/brokers`).

**Cost.** A goroutine for each event that is being sent.
