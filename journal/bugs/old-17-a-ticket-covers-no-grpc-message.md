# old-17. A ticket covers no gRPC message, and a result of 0.1.0 has no owner

**Open.** A review of the record at `aeb32630` found that it was not counted as a bug.

**How it shows.** A ticket covers an HTTP call's body, and no gRPC message. So whoever intercepts one can use it first, with a message of their own. [The guide](../../docs/guides/joining.md) warns of it.
Nothing says whose a result of 0.1.0 is, so any client that may address the service and knows the id can fetch it, [for one retention of keys](../owners-of-results.md).

No fix has been tried for either.

**Test.** None yet.
