# When the relay may delete an event

**Problem.** The relay deletes an event when its publisher returns nil, and the publishers returned nil on any acknowledgement. JetStream syncs every two minutes by default. Kafka leaves flushing to the
operating system, and its `min.insync.replicas` is 1. So with either broker as it is shipped, one power cut lost events whose transactions had committed (part-200). This was found by reading. No broker's power was cut.

## What a client can see

| setting | Kafka | JetStream |
| --- | --- | --- |
| a sync before each acknowledgement | `flush.messages`, through `DescribeConfigs` | `sync_always`, only through the system account |
| a topic that opts out of it | the same | the stream's storage and persist mode |
| copies before an acknowledgement | the replicas in `Metadata`, and `min.insync.replicas` | the stream's replicas |
| a replica that lacks the event may lead | `unclean.leader.election.enable` | never by a setting |

nats-server 2.14.6 gives an ordinary account four system requests (`registerSystemImports`): two for its connections, one for its statistics, and one for its user. None carries the server's JetStream configuration.

## Options

| option | verdict |
| --- | --- |
| Document it | A note is no fix, and the default would still lose events. |
| Keep acknowledged events for some minutes, read them back, and send again what is missing | It needs no setting. But a read is answered from the same unsynced memory, so it proves nothing until a sync whose time the client cannot see. Retention and work queues delete events rightly, which looks the same as a loss. And an event sent again comes after later ones of its key. |
| Ask NATS through a connection of the system account | It checks the one missing setting. But every service would hold the credential that administers the whole broker, and hosted NATS gives it to nobody. |
| Accept only a sync for each event | It is one rule. But Kafka is normally run on replication alone, so those users would write a publisher that checks nothing. |
| Keep the signatures, and refuse at run time | An upgraded program would start, and its events would pile up behind a line in the log. |
| **A required argument, checked against all that the broker shows** | Chosen. An old program does not compile, and its author has to choose. |

The check comes before the event is sent. After it, a refused event would reach consumers once a second, and the system would seem to work. A setting that the broker does not report counts as wrong.
An answer is used for ten seconds, so the check costs two requests for each topic in that time, and none for each event. Asking more often would gain nothing: whoever weakens a topic also endangers what it has already acknowledged.

## What no client can see

Take two brokers that differ only in whether a write reaches the platter before the acknowledgement: one has `sync_interval: always` and the other does not, or one's disk honours a flush and the other's does not.
Until the power fails they send an ordinary client the same bytes, since reads come from memory in both. A relay must at some time delete an event that it sent to the first, or its table grows for ever. It then does the same with
the second, which may lose power at that moment. So the relay has to be told, and `natspub.ServersSyncAlways` is how. Whether replicas share a power supply is hidden in the same way, which is why `Replicated` is a choice and no default.

## The deadline (part-201)

franz-go's idempotent producer cannot give up a record that it has sent, since it would no longer know the next sequence number. So `ProduceSync` was still blocked 45 s into a deadline of 1 s, and the relay neither logged nor gave way.
The publisher now waits on its context too. That alone would add a copy of each event to the client at every try, up to its limit of 10,000 records, so a try joins the wait of an earlier one for the same event.
A record that arrives after its relay gave up is a repeat with the same id, which consumers already drop.

## Tests

`TestNoEventGoesToAStreamThatCouldLoseIt`, `TestNoEventGoesToATopicThatCouldLoseIt` and `TestASilentKafkaBrokerHoldsAPublisherOnlyUntilItsDeadline`, in `verify/e2e/brokers`. kfake knows only one of the three Kafka settings, so the tests
answer `DescribeConfigs` themselves, with Apache Kafka's names and defaults.
