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
