# sql-5104. A relay of a pool from `sql.Open` takes another service's events, although the fence shows two services

**Fixed.** It remains of [sql-4104](sql-4104-earlier-events-have-no-owner.md), and the attack on that fix found it. A relay of `9d016a19` takes any event too.

**How it showed.** Two services shared a database. One gave the outbox its store's pool. The other gave it one from `sql.Open`, and committed parts but added no event. Of the first one's 324 events, 234 went to the other's broker, and 97 never reached its own. Nothing was logged.
None went astray if both used their stores' pools, or if the second also added events, since the first one's relay then made its lease.

**Cause.** Such a relay does not know its service. It counts only leases, takes the one that it finds for its own, and never reads the fence.

**Fix.** Every event and relay names its service. `Open` refuses a pool that names none, and `OpenAs` takes the names.
To demand a store's pool would have deleted more code, but a relay that is a program of its own has no store. The shared lease 0 is no longer a fallback, so a user who may not insert into `keelwright_relay` is refused, with the statement.

**Test.** `TestARelayOfAPlainPoolTakesNoEventOfAnotherService` (`verify/e2e/outbox`).
