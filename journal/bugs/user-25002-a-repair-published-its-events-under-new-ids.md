# user-25002. A repair published each lost part's events again, under new ids

**Fixed** for PostgreSQL, MariaDB and MySQL. A new user's trial at `aeb32630` found it.

**How it showed.** After a restore and its repairs, five bookings had five invoices, and a consumer that dropped repeats by their ids had ten events.

**Cause.** Each event's id was random, so the repair's handler made new ones for events that the relay had already sent.

**Fix.** An event's id is a hash of the transaction's id, which in a repair is the lost one, with the service, the topic, the key and its number among the part's events with those (`internal/eventid`). The store fills it in as it runs the outbox's statement.
A step or a joined call runs before there is an id, so the store changes its events' ids by one statement as it prepares. [The design](../event-ids.md) has the options.

**What is left.** Events that an earlier release added, that a reservation adds, or that a MySQL handler adds by a prepared statement, keep random ids, which is [small-38004](small-38004-some-repaired-events-get-new-ids.md). JetStream drops a repeat only within its window for duplicates, so the consumer must go by the id.

**Test.** `TestARepairedPartsEventsKeepTheirIDs` (`verify/e2e/restore`) books by `Commit`, `Exec`, a step and joined statements, and repairs each in another way.

**Cost.** None for a part with no events. Steps and joined calls with events take one more round trip in MySQL and three in PostgreSQL, and write each event's row twice. In PostgreSQL an event with no key now takes its part off the thin path, as one with a key did.
