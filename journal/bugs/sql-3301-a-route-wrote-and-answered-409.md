# sql-3301. A route with no wrapper writes and answers 409, and its caller is told that nothing was applied

**Fixed.** The fix of [lang-3103](lang-3103-a-request-that-was-turned-away.md) caused it, and the check of that fix found it.

**How it showed.** A FastAPI route that lacked `@keelwright.joined` wrote a row through a connection of its own, and answered 409 or 402. `run` raised `AbortedError`, "nothing was applied", and the row stayed. Only the rest of the error's text warns of that, so a program that tries again after an abort writes again. With the status 200 the caller gets the call error, as it should. Java's filter has the same code, and was not run.

**Cause.** The middleware gives the refusal `unjoined` to any 4xx, other than 408, that no joined handler gave. It cannot tell a framework's check from a route that has run.

**Fix.** That fix is undone, so lang-3103 is open again.

**Test.** `test_a_route_with_no_wrapper_that_writes_and_answers_409_is_not_said_to_have_applied_nothing`.
