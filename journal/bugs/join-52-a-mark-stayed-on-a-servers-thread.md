# join-52. In Python, a mark stayed on a WSGI server's thread

**How it showed.** Middleware in front called asgiref's `async_to_sync` for a joined request. A later plain request on that thread was refused a statement in its streamed body.

**Cause.** [join-29](join-29-in-front-of-the-libraries-middleware.md)'s fix marks a copy of the context, and asgiref writes the copy's values back.

**Fix.** A mark names the thread that made it, and the WSGI middleware takes away one that its own thread made (`arrive_on_thread`, in `_scope.py`). While a joined request is in progress, the stack shows it anyway.

**Test.** `test_a_plain_request_is_not_refused_for_the_ticket_of_the_last_on_its_thread`.

**Cost.** None.

Somebody else has tried to break it. The mark still stayed for a plain request that went round Keelwright's middleware. Now it lasts no longer than the joined response, and the test has that case.
