# report-26002. Behind PgBouncer, twenty waiters kept an outcome from ever being applied

**Fixed.** It was found by the search for situations that other projects' users have reported, at `aeb32630`. See [the design](../switchovers-and-poolers.md).

**How it showed.** With the pooler's default of 20 sessions, a committed part was still held after 146 s.

**Cause.** It is [conn-21002](conn-21002-waiters-filled-the-pooler.md), found by another search.

**Fix.** The same.

**Tests.** `TestWaitersWhoFillAPoolerKeepNoOutcomeOut`.

**Cost.** The same.
