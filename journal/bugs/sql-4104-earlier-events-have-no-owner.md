# sql-4104. In a shared database, events that 9d016a19 left go to any service's broker

**Open.** It is fixed wherever the relay sees a second service. It remains of [lang-4003](lang-4003-a-relay-took-another-services-events.md), and the attack on that fix found it.

**How it showed.** Two services were upgraded with a backlog. 208 events went to the wrong broker, as they would have before. 18 were sent twice, since each service's relay now has a lease.

**Cause.** Such an event does not say whose it is, and nor does one from a pool of `sql.Open`. The changelog has the upgrade step.

**Fix.** A relay adopts an event whose owner it cannot tell only while it sees no second service (`outbox/neighbours.go`). It looks after it has read the batch, for another service's lease, which `Open` now makes, and for its parts in `keelwright_fence`, which every release leaves.
Those parts are pruned, so the relay that sees one makes that service's lease. A relay whose own pool is from `sql.Open` can tell no event's owner, and holds them all once there are two leases.
A relay logs what it holds, with a statement that gives it such events of one topic. To have the operator rewrite each event's id was rejected, since a broker drops repeats by that.

**What is left.** The other service may have no lease and no part that is not yet pruned. Take a database in which billing alone has left an event before its upgrade, and one in which customs has left it. Their tables are the same, and billing's relay must publish only the first.
So it could only hold every such event, and make each service that is alone in its database wait for an operator after its upgrade, with all the later events of those keys. That was not done. Two services that both use `sql.Open` still look like two replicas of one, and a relay of 9d016a19 takes any event.
A relay whose own pool is from `sql.Open` [does not look in the fence](sql-5104-a-plain-pools-relay-counts-only-leases.md).

**Tests.** `TestAnEventOfNoKnownOwnerWaitsOnceTheDatabaseShowsASecondService` (`verify/e2e/outbox`). `TestNoRelayTakesAnEventThatAnotherServiceLeftBeforeItsUpgrade` shows what is left, and is marked as a known bug.

**Cost.** Services that share both a database and a broker need that statement too. A batch with such an event takes one more query, and at a store's pool a scan of the fence.
