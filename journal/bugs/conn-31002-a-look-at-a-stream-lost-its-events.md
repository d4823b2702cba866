# conn-31002. A look at an interest stream lost the outbox's backlog

**Fixed.** It was found by the search of clients and connectors at `aeb32630`, with a real NATS server.

**How it showed.** A stream with interest retention had no durable consumer yet, so the relay kept its events. Somebody looked at the stream with an ephemeral consumer. The relay sent all 25, and the server dropped them with that consumer. A stream with `max_msgs_per_subject = 1` kept one of 25.

**Cause.** `checkInterest` counted any consumer, and nothing looked at that limit.

**Fix.** Only a durable consumer with no `inactive_threshold` counts. A limit for each subject is refused unless the stream refuses new events at that limit.

**Test.** `TestAConsumerThatOnlyLooksAtAStreamGetsItNoEvents`, and the case `compacted` of `TestNoEventGoesToAStreamThatCouldLoseIt`, failed before.

**Cost.** Such streams get no events until they are changed. No request is added.
