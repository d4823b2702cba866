# join-22. A Kafka client that did not wait for its brokers could lose events

**How it showed.** Found by reading. With `kgo.NoAck` or `kgo.LeaderAck` the publisher returned nil, after which the relay deletes the event.

**Cause.** Only a comment asked for all in-sync replicas.

**Fix.** With such a client the publisher fails, and the events stay in the outbox.

**Tests.** `TestAKafkaClientThatDoesNotWaitForItsBrokersPublishesNothing` (`verify/e2e/brokers`).

**Cost.** None.
