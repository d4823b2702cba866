# old-9. A call that timed out in Java still counts, and a mounted transport in Python goes round the transaction

**Open.** A review of the record at `aeb32630` found that it was not counted as a bug.

**How it shows.** In Java, a timeout on `allOf` or `anyOf` does not reach the calls. If the function then sends a different request in place of one, both commit. That is what remains of [limit-17](limit-17-a-timeout-on-allof.md).
In Python, a request that matches a client's `mounts` or a proxy does not pass through Keelwright's transport, so it is no part of the transaction.

**Cause.** Neither library sees what happened. Their READMEs warn of it, and no fix has been tried.

**Test.** None yet.
