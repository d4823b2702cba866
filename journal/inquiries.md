# Bounding the inquiries that one credential causes

While an acceptor is away, a recovery asks the transaction's participants. Any service can begin 16,384 recoveries at once, with
rosters that it invents. Its share bounded their number, but not what each of them cost others.

## Which replicas are asked

A repeated inquiry went to every session of the service, once for each time that the roster named it. A service may have 1,024
sessions and a roster 64 names, so one request could cause 65,536 messages three times a second.

Rejecting a roster that repeats a name needed no decision, since no client can submit one. The sessions did, because there were two
reasons to ask them all. A replica that is still preparing the part is the only one that can stop. And the usual replica may have lost
its connection to the store while its session looks healthy.

| option | why not |
| --- | --- |
| The first four sessions | A hung `Prepare` in a fifth replica is never interrupted, which breaks P4 for an honest service. |
| A few sessions in turn | The time to reach the replica that is preparing grows with the number of replicas. |
| All of them, from the service's budget | An attacker who names that service can spend its budget. |
| All of them, from the asker's budget | A service that does not answer can spend an honest client's. |

We argued these out and did not measure them. The coordinator already knows which replica is preparing: it sent the `Prepare`, or that
replica has asked for the outcome, and either way it is a watcher. So a repeat goes to three watchers, and to two other replicas in turn.

The cost is that a service in which most replicas cannot reach the store answers later. One good replica among 16 is found within 3 s.

## In which order they are answered

A participant passed every inquiry straight to its store. Behind the agent, with a service that takes 5 ms over a call, the veto that
makes a real "no" final waited 16 s behind invented ones.

| option | why not |
| --- | --- |
| A second line in the agent, for parts that it has declined | The SQL stores have the same queue, in their connection pools. |
| A window of inquiries for each credential, at the acceptor | An honest service's 16,384 recoveries after a blackout would take a round trip for each window. |
| Known parts first, and the others in order | After a restart, a service that holds locks may need the veto of one that never got its `Prepare`. That would still wait behind the flood. |

These too were argued and not measured. We took the third, with one line for each credential, for which an inquiry now carries a hash of
the credential that its recovery is charged to. Parts that the participant knows go to the store at once, as before.

The cost is that a store works on at most 16 unknown parts at once, where the agent allowed 32.

## What is left

We ran three real acceptors with one of them down, on a busy machine, while a client committed 200 transactions a second at one service.
Another service invented 8,000 transactions that named it, twice a second. No honest transaction failed, before these changes or after. The
client's p99 was 3 to 9 ms without the attack. With it, in five alternating pairs of runs:

| build | p99 in each run (ms) |
| --- | --- |
| before | 187, 82, 57, 62, 85 |
| after | 52, 27, 36, 40, 63 |

An earlier run of the new build had 111 ms, and so missed the 100 ms that we had set as the limit. We think that the rest is the cost of the
burst of recoveries that a credential is allowed, which an honest service needs after a blackout. We have not profiled it.

**Commits.** The two choices are in `734f2f0` and `fb0e84b`. The other options were only argued.
