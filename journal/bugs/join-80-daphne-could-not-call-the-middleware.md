# join-80. Under Daphne, every request failed if the middleware was outermost

**How it showed.** Daphne 4.0 answered each request with 500, with or without a transaction, and logged a `TypeError`.

**Cause.** Daphne gives an application its arguments by name, and the middleware's first was not called `scope`.

**Fix.** It is now.

**Test.** `test_a_server_may_give_the_middleware_its_arguments_by_name` (`sdk/python`). Daphne, Hypercorn and uvicorn were run by hand, each with the middleware outermost, behind another, and within FastAPI.

**Cost.** None.
