# join-80. Under Daphne, every request failed if the middleware was outermost

**How it showed.** Daphne 4.0 answered each request with 500, with or without a transaction, and logged a `TypeError`.

**Cause.** Daphne gives an application its arguments by name, and the middleware's first was not called `scope`.

**Fix.** It is now.

**Test.** `test_a_server_may_give_the_middleware_its_arguments_by_name` (`sdk/python`). Daphne, Hypercorn and uvicorn were run by hand, each with the middleware outermost, behind another, and within FastAPI.

**Cost.** None.

Somebody else has tried to break it under Daphne, Hypercorn and uvicorn, with FastAPI, background tasks and streamed bodies. Under the first two they also put middleware in front that passes its arguments on as they came, and writes in a callback. It held.
