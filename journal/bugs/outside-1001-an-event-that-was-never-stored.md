# outside-1001. The relay deleted events that a full stream had refused

**Fixed.**

**Found by** the outside search of what databases and brokers really promise.

**How it showed.** On nats-server 2.10.29, a work queue with three replicas refused new messages while it was full. Of 100 committed events, 20 arrived, and the outbox was empty.

**Cause.** That server notes a message's id before it stores the message. It answers the relay's next try with `{"seq":0,"duplicate":true}`. The publisher took any answer without an error for "stored".

**Fix.** Only an acknowledgement that names a stored message counts: a sequence number in NATS, and an offset in Kafka, whose client takes `DUPLICATE_SEQUENCE_NUMBER` for a success with no offset. The publisher also refuses a stream with `no_ack`, and one with interest retention in which no consumer wants the subject, since that acknowledges an event and drops it. Refusing 2.10 was rejected: the client knows the version only of the server that it is connected to, and not that of the stream's leader.

**Tests.** `TestOnlyAnAcknowledgementThatNamesAStoredMessageCounts` and `TestAStreamWithInterestRetentionGetsOnlyWhatAConsumerWants` (`verify/e2e/brokers`). The first plays back the answer of 2.10. `TestNoReleaseOfNATSThatTheGuideNamesLosesAnEvent` runs clusters of 2.10 and of 2.14, with a full stream under each retention policy, and a leader that is cut off. No Kafka broker was run, since neither Debian nor conda-forge had one.

**Cost.** On 2.10 such an event waits for the stream's window for duplicates, two minutes by default. A user of a stream with interest retention needs the right to list its consumers.
