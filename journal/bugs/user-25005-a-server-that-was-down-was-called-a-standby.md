# user-25005. Behind PgBouncer, a database that was down was reported as a standby

**Fixed.** It was found by the search that followed the guides as a user would, at `aeb32630`. See [the design](../switchovers-and-poolers.md).

**How it showed.** `status` said "connect to the primary, not to a standby" of a lone server that had stopped.

**Cause.** A pooler accepts the login, so the check's query was the first thing to fail, and every failure of it got that advice.

**Fix.** One function asks the server, and says whether it cannot be reached, is a standby or is read-only.

**Tests.** `TestAServerThatIsDownBehindAPoolerIsNotCalledAStandby`.

**Cost.** None.
