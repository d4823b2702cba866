# sql-5104. A relay of a pool from `sql.Open` takes another service's events, although the fence shows two services

**Open.** It remains of [sql-4104](sql-4104-earlier-events-have-no-owner.md), and the attack on that fix found it. A relay of `9d016a19` takes any event too.

**How it showed.** Two services shared a database. One gave the outbox its store's pool. The other gave it one from `sql.Open`, and committed parts but added no event. Of the first one's 324 events, 234 went to the other's broker, and 97 never reached its own. Nothing was logged.
None went astray if both used their stores' pools, or if the second also added events, since the first one's relay then made its lease.

**Cause.** Such a relay does not know its service. It counts only leases, takes the one that it finds for its own, and never reads the fence (`lookForNeighbours`, in `outbox/neighbours.go`).

**Why it is open.** It could also count the services in the fence. That was not tried, since there was no time to test what it does to a relay that runs as a program of its own, and works today.
That relay would scan the fence for every batch, and may not be allowed to read it. And if one credential has two names, the tables look just as they do here, so it would hold all its events until an operator released each topic.

**Test.** `TestARelayOfAPlainPoolTakesNoEventOfAnotherService` (`verify/e2e/outbox`), whose case of no lease is marked as a known bug.
