# join-68. In Python, some middleware in front went unseen

**How it showed.** A write survived an abort if middleware in front of Keelwright's took its request as `*args`, or gave a thread a copy of it without the ticket's header, or wrote as the WSGI server closed its response.

**Cause.** [join-29](join-29-in-front-of-the-libraries-middleware.md)'s search read only named arguments, let any request without a ticket outrank the mark, and had nothing to go by once the middleware had returned.

**Fix.** It reads `*args` too. A request outranks the mark only if a way to answer it comes next, or in Daphne's server. After a joined WSGI request, the thread stays marked for as long as the request or its response is alive (`leave_on_thread`, in `_scope.py`).

**Test.** `test_what_a_decorator_in_front_writes…`, `test_what_middleware_in_front_writes_about_a_redacted_request…` and `test_what_wsgi_middleware_in_front_writes_as_its_body_is_closed…`.

**Cost.** The search looks at more calls. If something keeps a joined request alive, a plain one on that thread that goes round Keelwright's middleware is refused statements in its streamed body.

Somebody else has read it for a way to break it, and found none.
