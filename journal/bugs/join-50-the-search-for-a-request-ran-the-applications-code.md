# join-50. In Python, the search for a request ran the application's code

**How it showed.** Outside any transaction, `asyncio.create_task`, `asyncio.sleep` and plain statements raised, if some call in progress had an unusual argument. A lazy object that loads itself from the database, as Django's `request.user` does, gave a `RecursionError`.
A dead `weakref.proxy` gave a `ReferenceError`, and JSON that looked a little like an ASGI request a `TypeError`.

**Cause.** [join-29](join-29-in-front-of-the-libraries-middleware.md)'s fix looks at every argument on the stack. `isinstance` asks an object for its `__class__`, and `in` runs a subclass's own method.

**Fix.** It looks only at the real type and with `dict`'s own method, and what is malformed is no request (`has_ticket`, in `_scope.py`).

**Test.** `test_the_search_for_a_request_runs_none_of_the_applications_code`.

**Cost.** None.

Somebody else has tried to break it. A dictionary with the key `asgi` still had its own `__missing__` run, and its headers used up if they were an iterator. That is fixed, and the test has the first case.
