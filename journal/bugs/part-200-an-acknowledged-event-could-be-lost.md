# part-200. An acknowledged event could be lost

**How it showed.** Found by reading. As they are shipped, JetStream and Kafka acknowledge an event that a power cut would lose, and the relay then deleted it.

**Cause.** The publishers took every acknowledgement for durable.

**Fix.** Each takes a required choice of durability, and refuses a topic that the broker shows to fall short. See [durable-events.md](../durable-events.md).

**Tests.** `TestNoEventGoesToAStreamThatCouldLoseIt` and `TestNoEventGoesToATopicThatCouldLoseIt` (`verify/e2e/brokers`).

**Cost.** Two requests for each topic in ten seconds.
