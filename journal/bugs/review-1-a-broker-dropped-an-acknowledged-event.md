# review-1. A broker dropped an event that it had acknowledged

**Fixed.** Found by reading our assumptions beside the brokers' sources.

**How it showed.** A NATS stream with interest retention transformed `booked` into `eu.booked`. The publisher refused the correct consumer, and advised one of `booked`. With only that one, publishing succeeded and nothing was stored.
Likewise a compacted Kafka topic keeps only a key's last event, and the outbox uses keys only for order. That was read, and not reproduced: kfake does not compact.

**Cause.** The server asks who wants an event after the transform. The Kafka publisher never asked for `cleanup.policy`.

**Fix.** An interest stream with a transform needs a consumer with no filter. To refuse all such streams would have stopped those that work today, and to repeat the transform would need the server's code. A Kafka topic needs `cleanup.policy=delete`.

**Tests.** `TestAnAcknowledgedEventIsStoredInAStreamThatTransformsSubjects`, and the case `compacted` of `TestNoEventGoesToATopicThatCouldLoseIt` (`verify/e2e/brokers`).

**Cost.** None for each event: the answer about a topic is kept for ten seconds.
