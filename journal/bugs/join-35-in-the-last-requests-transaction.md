# join-35. In Python, middleware in front was in the last request's transaction

**How it showed.** Under uvicorn, a plain request followed a joined one with a long body, on the same connection. A statement of middleware in front of Keelwright's raised `EndedError`.

**Cause.** The server resumes reading in the context of whoever asked for the body, and starts the next request's task from there. Only Keelwright's middleware cleared that.

**Fix.** The library clears it as uvicorn begins each request (`arrive`, in `sdk/python/src/keelwright/_scope.py`).

**Tests.** `test_middleware_in_front_is_not_in_the_last_transaction_on_its_connection`.

**Cost.** That of [join-29](join-29-in-front-of-the-libraries-middleware.md), whose hook it uses.
