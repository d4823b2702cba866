# fix-33203. No step that added an event could commit, if the outbox was in another schema

**Fixed. A fix caused it:** `0cabf2dc`, which gives events their ids at the prepare. It was found by the attack on that fix.

**How it showed.** With the store's tables in `kw` and the outbox in `public`, 0 of 5 calls of `Run` committed, where `aeb32630` committed all.

**Cause.** The store's own statements have only its schema on the `search_path`, and this one named the outbox without a schema.

**Fix.** Each event already notes its table. The store asks for those, and changes the rows there.

**Test.** `TestAStepAddsEventsToAnOutboxInAnotherSchema` failed before.

**Cost.** One more round trip in PostgreSQL, for steps and joined calls that add events.
