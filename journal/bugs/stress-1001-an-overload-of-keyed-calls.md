# stress-1001. With many clients, an overload of keyed calls stops nearly all commits

**Partly open:** a keyed call can still take over 2 s to fail. Found by the outside search under stress.

**How it showed.** Two hundred clients offered 10,000 keyed calls a second to a cluster on two cores. Commits fell to almost none, refusals took up to 30 s, and calls still failed 20 s after the burst. Without keys, about 4,000 a second committed. No answer was wrong.

**Cause.** A key's reservation, like a step, passed no limit that clients share, and each client began by allowing 1,024 tries. Every keyed call that failed then asked the key's service about earlier tries, with no limit or deadline, so a refusal shed no load.

**Fix.**

- Each replica bounds the work that a service has open, to 1,024 and what it prepares in 1.25 s (`steps/room.go` and `capacity.go`). Queues on the way leave only the 1,024. Once work keeps running out of time, it is 32 and about half a second's work. Steps, joined calls, reservations and questions about keys all pass it. Time that work spends waiting for its client counts only as far as the round trips show queues, so slow functions do not look like an overload.
- A client that is turned away spaces out its new work for that service (`steps/pace.go`), so most of the excess is never sent.
- A keyed call that was shed does not ask a full service about its key. It returns *unknown*, since only that service could say that the key is free.
- A try that outlasts its lease under overload is not repeated, since the next would join the same queue.
- A transaction passes a coordinator's limit for each service at which it has no work yet. A key that was reserved elsewhere used to exempt it.

**Tried.** Without the question about the key, commits still collapsed. With a gate of 16 tries as well, recovery stayed slow.
A coordinator's adaptive limit took a queue of 128 at a slow store for a slow handler, and slow handlers for a queue: see [core-3101](core-3101-slow-steps-looked-like-a-queue.md).

**Tests.** `TestManyClientsShareAServicesLimit` and `TestSlowClientsDoNotMakeAServiceSeemFull` (`internal/steps`), `TestAnOverloadOfKeyedCallsIsAnsweredInTime` and `TestJoinedCallsPassTheirServicesLimit` (`keelwrighttest`), and `TestAKeyReservedElsewhereDoesNotPassAServicesLimit` (`acceptor`).
The search's script was adapted to half the cores, clients and rate, and to time every kind of failure. Each row is one run.

| calls | commits a second, late in the burst | slowest failure, s | calls that still waited 2 s after it |
| --- | --: | --: | --: |
| with keys, before | 74 | 17.6 | 19,021 |
| with keys | 1,612 | 3.3 | 455 |
| in steps | 2,753 | 2.5 | 5 |
| without either | 2,022 | 1.3 | 2 |

A keyed call could still wait a second each at the gate, for its reservation and for its question. Those now share one second, though each has at least 250 ms (`TestATrysWaitsForRoomShareOneSecond`).
In one run each, with the cluster on one core, failures that took over 2 s fell from 3,522 to 565, of about 50,000. We take the rest for calls that had been let in, and did not trace them.
`TestAKeyedCallThatFindsNoRoomFailsWithinTwoSeconds` (`keelwrighttest`) shows such failures, and is marked as one that may fail.

**Cost.** Under overload a keyed call gets *unknown* where it used to get *refused*, much later. A replica takes a sudden burst of at most 1,024 new tries for each service, and the rest wait. If it is the store that is overloaded, the first few seconds of the excess time out before any is shed. No format changed. An earlier client aborts a try that is turned away, as *busy*.
