# lang-6001. In TypeScript and Python, unwrapped code wrote for a joined call

**Fixed.** A reading of the documents' warnings found it.

**How it showed.** A request with a ticket reached middleware, or a route with no wrapper, which wrote through the lent pool. The row stayed after the abort. So did a transaction that such code began, and in Python a call through the transport.

**Cause.** The libraries' middleware counted every request as ordinary, except while its joined handler ran.

**Fix.** A request with a ticket is never ordinary, as in Go and Java. Its other code is refused unless it is in `outside`, and its handler's work then cannot commit.
In Node that part has already ended when middleware runs after the handler, so there the work is only refused.

**Tests.** "middleware's write through the pool is refused for a joined call…" and its three neighbours (`sdk/typescript/tests/join.test.mts`). `test_a_route_with_no_wrapper_is_refused_for_a_joined_call` and the test before it (`sdk/python/tests/test_boundary.py`).

**Cost.** Middleware and dependencies that use the pool, even to read a session, must say `outside`.
