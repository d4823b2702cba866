# user-25010. Behind PgBouncer, a short read-only spell left joined calls failing until a restart

**Fixed.** It was found by the search that followed the guides as a user would, at `aeb32630`. See [the design](../switchovers-and-poolers.md).

**How it showed.** Up to 89% of bookings went on failing with `ErrEnded` once the server was writable again.

**Cause.** A pooler passes the change of a setting to whichever client has the session, and the change back to another. The guard on handlers believed the last report.

**Fix.** Through a pooler the guard ignores that report. SQL that could end a transaction is refused there before it is sent.

**Tests.** `TestAPoolersReportOfAnotherSessionEndsNoHandler`.

**Cost.** None.
