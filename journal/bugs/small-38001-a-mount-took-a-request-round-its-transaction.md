# small-38001. In Python, a client's mount or proxy sent a joined request with no ticket

**Fixed.** The library's README had a warning for it, and the review of the warnings at `aeb32630` counted that as a bug.

**How it showed.** A request had `extensions={"keelwright": tx}`, and its client had both the library's transport and a `mounts` entry or a proxy. The service took it for an ordinary request, and committed it whatever became of the transaction.

**Cause.** In httpx a mount takes the place of the client's transport, so the library never saw the request.

**Fix.** httpx's own two transports now refuse a request that has a transaction's handle and has not passed the library's, and the try aborts (`sdk/python/src/keelwright/httpx.py`). The library guards psycopg's connections in the same way. A mounted transport that does not use httpx's own is still not seen.

**Test.** `test_a_request_that_a_mount_takes_round_the_transport_is_not_sent` (`sdk/python/tests/test_seal.py`).

**Cost.** One look at each request's extensions.
