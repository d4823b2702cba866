# outside-1009. Kafka refused small events as too large, since they were sent as one batch

**Fixed.**

**Found by** the outside search of what databases and brokers really promise.

**How it showed.** With `max.message.bytes` at 256 KiB, a backlog of events of 8 KiB drained at five a second.

**Cause.** That limit is on a batch of records. The client fails all of a batch that is refused, and the relay sent them in the same way again.

**Fix.** The publisher sends such records again one at a time. That also covers a batch which is refused for one invalid record. To refuse a topic whose limit is below the client's was rejected, since such topics work.

**Test.** `TestSmallEventsArePublishedThoughTogetherTheyAreTooLarge` (`verify/e2e/brokers`), against kfake.

**Cost.** Such a backlog drains at one event for each round trip. `kgo.ProducerBatchMaxBytes` avoids that.
