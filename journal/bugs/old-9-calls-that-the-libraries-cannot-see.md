# old-9. A call that timed out in Java still counts, and a mounted transport in Python goes round the transaction

**Partly open.** The half in Python is fixed, as [small-38001](small-38001-a-mount-took-a-request-round-its-transaction.md). A review of the record at `aeb32630` found that it was not counted as a bug.

**How it shows.** In Java, a timeout on `allOf` or `anyOf` does not reach the calls. If the function then sends a different request in place of one, both commit. That is what remains of [limit-17](limit-17-a-timeout-on-allof.md).
In Python, a request that matches a client's `mounts` or a proxy does not pass through Keelwright's transport, so it is no part of the transaction.

**Cause.** The Java library does not see what happened, and its README warns of that. A program that has given a call up and one that wants both calls make the same calls of the library, and neither joins the first one's future. To refuse both would refuse `allOf(…).join()`, which is plain use. That was not tried.

**Test.** None yet.
