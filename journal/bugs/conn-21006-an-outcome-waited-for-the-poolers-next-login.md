# conn-21006. With PgBouncer's defaults, a restart of one second kept locks for 14 s

**Fixed.** It was found by the search of the connectors at `aeb32630`. See [the design](../switchovers-and-poolers.md).

**How it showed.** A committed part kept its locks for 14 s after its server was back.

**Cause.** After a failed login PgBouncer turns every client away for `server_login_retry`, 15 s by default. The project's tests had set that to 0.

**Fix.** Outcomes take the direct route. New work, and reservations, still wait for the pooler, so the guide asks for a short pause.

**Tests.** `TestAnOutcomeDoesNotWaitForAPoolersNextLogin`.

**Cost.** None beyond the direct route.
