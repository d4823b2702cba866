# fix-33205. A NATS consumer in memory counted as lasting, and a restart lost events

**Fixed.** It was found by the attack on [conn-31002](conn-31002-a-look-at-a-stream-lost-its-events.md)'s fix, which had missed it. It is in `aeb32630` too.

**How it showed.** An interest stream's only consumer was durable, with `mem_storage`. The server was restarted, and the consumer was gone. The relay sent five more events before it looked at the stream again, and the server acknowledged and dropped them.

**Cause.** `checkInterest` did not look at where a consumer keeps its state.

**Fix.** A consumer in memory does not count.

**Test.** The case `in-memory` of `TestAConsumerThatOnlyLooksAtAStreamGetsItNoEvents` failed before.

**Cost.** An interest stream with only such consumers gets no events until it has another, even if they are replicated. No request is added.
