# join-51. In Python, some fields of a request took away its mark

**How it showed.** Middleware in front gave a thread `{"REQUEST_METHOD": "GET"}` to record. That write survived an abort.

**Cause.** In [join-29](join-29-in-front-of-the-libraries-middleware.md)'s fix, a request with no ticket among the arguments outranks the mark. Any dictionary with that key counted as one.

**Fix.** Only one with `wsgi.input`, or with ASGI's `headers`, does.

**Test.** `test_what_middleware_in_front_writes_about_its_request_does_not_survive_an_abort`.

**Cost.** None.

Somebody else has tried to break it, and found [join-68](join-68-middleware-in-front-went-unseen.md).
