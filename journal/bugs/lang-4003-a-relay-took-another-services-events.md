# lang-4003. In a shared database, one service's relay took another's events

**Fixed.** The outside search of the clients and connectors found it.

**How it showed.** Two services had one database and a broker each. One relay sent both services' events to its own broker, and deleted them. If that broker lacked the topic, they were stuck instead.

**Cause.** An event did not say whose it was, and there was one lease.

**Fix.** `outbox.Open` learns the service from the store's pool. Each event's id ends with a hash of that name, and each service has its own row for a lease, so the tables keep their form. A relay leaves another service's events, and any that must follow one.

**Rejected.** To refuse a second service would stop those that share a broker. A name that the program gives would protect nobody who follows the earlier guide.

**Test.** `TestTwoServicesInOneDatabaseEachPublishTheirOwnEvents` (`verify/e2e/outbox`).

**Cost.** Each service must run its own relay, as the guide has always asked; a relay logs an event that waits for another. Its role needs `INSERT` on `keelwright_relay`, or else shares the first lease.

**What cannot be told.** Two services that each use a pool from `sql.Open` look just like two replicas of one. A relay [holds the events whose owner it cannot tell](sql-4104-earlier-events-have-no-owner.md) only if it sees a second service.
