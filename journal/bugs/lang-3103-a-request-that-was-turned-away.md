# lang-3103. A request that a framework turned away with 422 was reported as escaped

**Open.** The check of the fixes of joined work found it.

**Cause.** The middleware sent neither receipts nor a refusal, so after the fix of limit-6 it looked like a server without Keelwright.

**A fix that we undid,** since it caused [sql-3301](sql-3301-a-route-wrote-and-answered-409.md), which is worse. In Python and Java, a 4xx that no joined handler gave now has a refusal, and the try aborts. A route with no wrapper that writes and then answers so is not told apart. TypeScript has no code of Keelwright's in such a request, so its caller still gets the call error.

**Test.** `test_a_request_that_is_turned_away_before_its_handler_aborts` and `aRequestThatAFilterTurnsAwayAborts` are marked. TypeScript's "a request that is turned away by a parser before its handler aborts" is marked as a known bug.
