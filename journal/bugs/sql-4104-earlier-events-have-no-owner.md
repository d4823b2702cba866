# sql-4104. In a shared database, events that 9d016a19 left go to any service's broker

**Fixed.** It remains of [lang-4003](lang-4003-a-relay-took-another-services-events.md), and the attack on that fix found it.

**How it showed.** Two services were upgraded with a backlog. 208 events went to the wrong broker, as they would have before. 18 were sent twice, since each service's relay now has a lease.

**Cause.** Such an event does not say whose it is, and nor does one from a pool of `sql.Open`. The changelog has the upgrade step.

**The first fix** had a relay adopt such an event only while the database showed no second service, by a lease or by a part in the fence. That left a hole: the other service may have neither.
A database in which billing has left an event and one in which customs has left it have the same tables, and billing's relay must publish only the first.

**Fix.** No relay adopts an event by itself (`outbox/unowned.go`). It logs a statement that assigns it all such events of one topic. The search for neighbours is gone. To have the operator rewrite each event's id was rejected, since a broker drops repeats by that.

**Earlier relays.** The plan was a check on `keelwright_relay` that nobody holds lease 0. The guide's MySQL user may not alter a table, so every such service would have needed a migration.
`Open` makes a lease that belongs to nobody instead. A relay of 3970b333 then sees a second service, and holds whatever it cannot tell to be its own. A relay of 9d016a19 takes any row that has expired, and must be stopped, as all programs of that commit must.

**Test.** `TestAnEventOfNoKnownOwnerWaitsUntilItsTopicIsAssigned` (`verify/e2e/outbox`). It replaces two tests: one of the first fix, and the marked one of its hole.

**Cost.** One statement for each topic that has such events after the upgrade. An ordinary batch costs what it did.
