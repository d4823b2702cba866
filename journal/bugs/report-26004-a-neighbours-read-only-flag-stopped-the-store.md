# report-26004. Through PgBouncer, a read-only flag that another client left stopped the service

**Partly open:** a handler still gets a neighbour's other settings. That is known from reading, and no marked test shows it yet. It was found by the search for situations that other projects' users have reported, at `aeb32630`. See [the design](../switchovers-and-poolers.md).

**How it showed.** A replica never became ready, and did not finish the part that its predecessor had left. A running one aborted a third of its bookings with `ErrEnded`.

**Cause.** The store's own transactions took their access mode from whichever session the pooler lent. The guard on handlers believed that session's report of the setting.

**Fix.** The store's own writes take the direct route, and so does its reading of the search path and the role. Through a pooler the guard ignores the report. Reservations still have the first half: [conn-36001](conn-36001-a-neighbours-read-only-flag-stops-reservations.md). A handler still gets any setting that the entry does not make, such as a neighbour's `statement_timeout`.

**Tests.** `TestAPoolersSessionThatWasLeftReadOnlyStopsNoStore` and `TestAPoolersReportOfAnotherSessionEndsNoHandler`.

**Cost.** None beyond the direct route.
