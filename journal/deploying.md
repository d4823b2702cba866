# Replacing replicas with no failed transaction

**Problem.** A trial as a new user found no order in which to stop a service. Four graceful restarts behind HAProxy failed 4 of 400 bookings ([adopt-3](bugs/adopt-3-a-deployment-failed-second-calls.md)),
a new replica got calls before its store was checked, and `Dial` kept a server from starting in an outage. The options below were argued, and only the chosen ones were built.

**A replica that drains refuses nothing.** It fails its probe, asks the acceptors to prefer others, and waits for its open work. `Close` waits again for what came since.

| option | why not |
| --- | --- |
| Refuse new joined calls, so that the caller sends them elsewhere. | A gRPC connection stays with its replica until `GracefulStop`, and a balancer that hashes `Keelwright-Work` sends the repeat to the same one. Both would fail work for as long as the balancer takes to notice. |
| Send `Leaving` to the acceptors, as a stop does. | They then admit nothing for a service's only replica, not even the tries that are open there. Nor can it be withdrawn, and an agent outlives its application. |
| Say that the store is failing. | After two seconds the acceptors stop waiting for such a replica's word, so it bears on safety. |
| Set the post's `InMinority`. | Chosen. All that an acceptor does with it is to prefer another replica, it can be withdrawn, and it needs no new message. |
| Have every `Close` wait for open work. | A stop would take up to a lease longer for programs that have not asked for it. |

An agent stands back in the same way while none of its connections can take work, so an application's restart sends payloads to the other replicas.

**The probe ignores a later outage of the acceptors.** Otherwise every replica would leave its balancer at once, with all its other routes. It asks the state machine in a turn, so the commit path keeps nothing for it.

**`NewClient` stands beside `Dial`.** `Dial` was documented to return once it can take transactions, and programs use it to wait for a cluster. Returning early only if the context has no deadline would still have broken those.
We had assumed that `Dial` fails quickly on a bad credential. It does so only for a refused session: a revoked or foreign certificate fails the handshake, and looked like an outage until the context ended.
So `NewClient` also counts an acceptor that answers and fails four handshakes in a row.

**What surely ran nothing.** A refusal says so, and so does a failure to connect, if the client had not already sent the request on an older connection. Go's transport repeats some requests by itself, so `kwhttp` asks whether it ever had a connection.
gRPC gives `Unavailable` for both, so `kwgrpc` watches for the headers' leaving. The JDK cannot be asked, so only its `POST` and `PATCH` count ([lang-9003](bugs/lang-9003-a-resent-delete-passed-for-unsent.md)). A refusal for lack of room is still not repeated, which is why `away` is apart from `unavailable`.
The libraries at first said `away` whenever they had said `unavailable`. That was wrong after a handler had run, since one of its calls may have escaped, and for a Python server that is too far behind.

**Evidence.** `TestEveryReplicaIsReplacedUnderLoadWithNoFailedBooking` replaces both replicas of a service in each of the four languages, behind a balancer that repeats nothing. Its first run made 739 bookings by joined calls, steps and payloads, and none failed. Nor did any of 689 once it also killed an acceptor halfway.
