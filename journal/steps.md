# Steps: the work first, and then an ordinary transaction

**Problem.** A service could return no value, so one could not charge the price that another had set. A trial application worked round
that with 4.8 transactions a booking. The client must be able to call services one after another, and so does not know its list of
services, or their payloads, until the end. But an id is a hash of both, and the quorum rule depends on the list.

## The options

| | why not |
| --- | --- |
| Teach Paxos a list that grows, with the paper's registrar. | Ballot 0 would have more than one possible value, and every rule about bad disks would need proving again. |
| Prepare each step as it is made. | Each step would wait for a sync, one after another. And a prepared part cannot be freed without a decision, so a client that died would cost a recovery. |
| **Do the work unprepared, and then submit receipts for it,** as XA does. | Chosen. The services still sync once, side by side. |

The first two were argued and not built. The core gained three things, none of which bears on an outcome: a relay that keeps no state, a
hint of which replica to ask, and a result in the vote. A transaction that is submitted whole takes the same bytes as before.

Calls go through the acceptors because services listen on no port, and both ends already have encrypted, loss-tolerant sessions there.
The price is four hops for each step, where two would do. We later [built the direct way](speed-of-steps.md#calling-services-directly), and it gained little.

## What the rules are for

[The model](../verify/model/steps/model.go) takes each rule away in turn. It was written after the first draft of the code and before that was
committed, and it changed nothing in it.

- **A receipt names an opening,** and not just the work. A service may discard work, and a late copy of its call may open it again with
  another result. The name and the count of calls would then both match.
- **Receipts are counted.** A proxy that retries a request runs the handler twice, and the client sees one reply.
- **A call that fails takes the service's whole work with it.** Rolling back one call would need savepoints in every store.
- **The lease is never renewed.** Renewal would need a heartbeat to every service, including those that the client does not yet know that a
  handler has called. It would also let a hung client keep its locks. The cost is that a function has three seconds.

Remembering ended work, and recognising a repeated call, only save time. The model does neither, and is safe.

## Results

The plan was for a store to replay a part's result with its vote. PostgreSQL cannot: a row of a prepared transaction is invisible until it
commits. So a vote carries a result only when this very prepare ran the handler. Otherwise the client fetches it after the commit, from a row
that committed with the part. One such row, a *claim*, serves results and keys alike, and a store needs to know of neither.

A result is kept even when it is empty. Otherwise one that had expired could not be told from one that was empty.

## Keys

The first design claimed a key in the prepare, which costs nothing. It commits at most once, but it can mislead. Say that a client submits and
crashes, and its successor tries again and is declined. The successor finds the key free and reports failure, and then the first submit arrives and
commits. So a key is now **reserved by a step before the submit.** Whoever finds it free knows that every try submitted so far has lost its work,
and cannot commit. That costs a round trip, and a second row, since the id is not known when the key is reserved.

The reservation is the last step and not the first. As the first it would tie the try to one replica, which a load balancer need not pick for the
HTTP calls that follow. The cost is that a repeat runs the function for nothing.

Keys are not scoped by client. That would keep one client from using up another's, but two processes with different credentials would then book twice
without any error.

## Read your writes

The client asks each service, which answers once its store no longer lists the part as held. That needs no new method, and works for any replica
and behind the agent. One listing serves all who are waiting.

The first version answered at once. Writing the simulator's rule for it showed that a power loss could undo a commit that had not been synced, and hide
the write again for a moment. It now syncs first.

## Connections that wait for each other

The first runs on PostgreSQL failed almost every booking. Work keeps its connection while the client calls the next service, so each pool of 16 filled
with work that was waiting for another pool. Now a try's first call waits until half of the pool is free, and later calls may use all of it.

Eight services in four processes, steps of 2 ms, 5% loss, 8 s, one run each, on a machine with a load average of 73:

| bookings a second | failed, before | failed, after |
| --: | --: | --: |
| 200 | 95.6% | 0 |
| 600, which is more than these pools can carry | 98.5% | 75.6% |

The cost is that transactions which call only one service can use only half of its pool.

## Overload

The first run at the peak rate, on a busy machine, refused 40% of its bookings. A try was queued like new work when it came to be submitted, after it had
made all its steps. It now waits at a gate before its first call, and counts as begun from then on.

The gate alone was not enough. It stays open while any tries are prompt, so steps piled up at the one busiest service until their leases ran out. The
longest lock in three starved runs was 5.8, 1.5 and 5.2 s. With a limit on each client's steps to each service it was 1.6 and 2.8 s in two, and
4.4 s in a later one. Those runs had load averages from 100 to 350, and show only a direction. A step that this limit turns away has wasted the
steps before it, since a client cannot know beforehand whom a try will call.

The gate once had its own copy of the rules for the client's line. It now shares [them](../internal/protocol/flow/line.go), and so keeps its line short under
lasting overload, which leaves the client more CPU for the tries inside. That raised the commits, but the queue moved to the busiest service, where it holds locks:
the gate stayed open as long as any try was prompt, and one of two steps is prompt while one of eight takes most of its lease. So now no try counts as
quicker than the median. These are `short/overload` in steps, at 8,000 a second with a burst of 300,000, on a machine whose other load changed threefold between runs.

| the gate | committed in 7 s, thousands | lock p99, s | failed after making steps |
| --- | --- | --- | --- |
| with its own rules | 71, 77 | 1.0, 0.9 | 0, 0 |
| with the shared line | 120, 141, 41, 118, 56 | 1.5, 1.8, 1.7, 2.2, 1.0 | 10,546, 22,940, 0, 10,897, 0 |
| **and the median** | 55, 57, 103 | 1.5, 0.8, 0.5 | 0, 0, 0 |

The first row alternated with the first two runs of the second, and the third with its last three. The price is that if most tries call one slow service, the gate takes that
for a queue at first.

A service that was down made every step wait 250 ms, with its earlier locks held. Now only the first waits. In `two-disks` at 500 a second that took the
transactions in doubt at once from 209 to 74.

## Speed: the target is missed

The target was `peak` in steps at 30,000 a second, with a p99 at most four times that of `peak`. The rate holds.
[Another entry](speed-of-steps.md) has the ratio, where a step's time goes, and the designs that we tried.

**Commits.** The chosen design is in `e83f21d` and `afe1aca`, the gate in `73f87a9`, and its median in `aa482b2`. The other two designs were only argued.
