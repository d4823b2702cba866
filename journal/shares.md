# Sharing an acceptor by credential

**Problem.** A review gave one narrow credential to an attacker. With one message it stopped all commits for 42 s.
It also grew the heap by 1.3 GB, aborted other clients' transactions, and split transactions that began after it had been
revoked. Every queue had a bound, but the bounds were for a session or for everybody, and a session costs nothing.

## Two accounts

The node charges what it can see without knowing what a message means: time in a turn, sessions and their memory. The
protocol charges the rest. Each keeps an account until a new one would be no better, or reconnecting would renew it.

For time we considered a fixed rate of messages. No rate suits both a laptop and a credential that a whole fleet shares,
so an allowance for each turn won: alone, a credential has every turn. A full queue could have dropped messages or ended
the session. But the machines rely on the link to deliver, and an honest service asks about everything at once after a
blackout. So the link stops acknowledging instead. In the test, 16 sessions put 25,601 messages in one turn before; the bound is now about 1,100.

## Admission

The old rule let a session below its share go to ten eighths of the limit. A submission marked as a repeat may go to
sixteen eighths, so a client that marked them all shut everybody out. We thought of holding repeats to a share too. That would
abort the transactions of a large honest client whenever its coordinator died. Instead an account below an equal share
is let in whatever the total. The total can pass the limit for a while, until the client that floods has drained.

## Recoveries

An invented id cannot be told from one that holds locks, since a service can invent a roster too. Charging every request would
throttle honest services, which ask about any transaction that is slow. So a recovery only reserves its cost, and pays if it ran a ballot
itself. Vetoes have a budget of their own, with the same burst and an eighth of the rate: one budget with a
higher price for a veto would have stalled an honest service halfway through a blackout's recovery.

| one service floods a bare majority | before | after |
| --- | --: | --: |
| parts of an honest service's 12,000 answered within a second | 5,536 | all |
| vetoes at an honest service in four seconds, after the burst | 8,000 | at most 520 |
| invented epochs opened, over ten sessions | 360 | 64 |
| shelved epochs brought back in half a second | 400 | at most 80 |

Closing a swollen epoch early was itself the weapon, so it is now only a backstop that one credential cannot reach. That
let an epoch grow larger, and the test for it showed a record of 18.8 MB, which the log refuses. The reasons and
names of aborts are now left out once they pass 4 MiB.

## Claims to have settled

Believing a claim only for closed epochs stops it reaching later transactions. It still let a revoked key have lists dropped an
hour later. Forgetting all claims whenever the trust list changes would miss an acceptor that was down, and not saving them would keep
lists for any service that is away during a rolling restart. So each claim carries its key, and is checked when a list is about to go.

A service that never settles left 999 gaps in 2,000 epochs. Faster set operations alone would leave the gossip growing. Keeping some
lists that nobody needs, more of them as the gaps multiply, leaves at most 80.

## What it costs

One acceptor in virtual time, with 400 services and five to a transaction, took 4.74 µs of CPU for each commit before and 4.79 µs after,
at best of nine runs each; the medians were 5.93 and 5.83. That leaves out the node's part. Short runs of `peak`, `overload` and `blackout-old`
rationed nothing in the protocol, but the machine was too busy for their speeds to mean anything.

The worst honest case for the turn's allowance is `overload` with one credential for all the clients and one for all the
services. In three short runs of that, under 1% of envelopes had to wait for a later turn. They committed 240,342, 189,167 and
240,102, against 225,871, 157,653 and 212,295 in the runs between them with no allowance, on the same busy machine.

## What it does not stop

The stateful fuzz test first required that no outcome ever change, whatever a service said, and failed in 6 of 24 seeds.
Recovery now believes a participant's veto, so a service that lies about its store can split a transaction in which it has a
part. Before participants stood in for acceptors it could only fail to apply its own part. [The threat model](../docs/concepts/security.md#threat-model) says so.

**Commits.** The two accounts are in `77bb2e4` and `fec81bc`. The other options were only argued.

## Every share

The table uses a few words of the protocol, beside those in [the glossary](../docs/concepts/glossary.md):

- A *recovery* is an acceptor's work to decide a transaction that was not decided in the ordinary way, as when its coordinator and its client have gone.
- A *roster* is the list of a transaction's services.
- A *turn* is one batch of the messages that an acceptor handles.
- An epoch that cannot be closed yet is *spilled* from memory to the acceptor's *archive* on disk, which also has the lists of closed epochs.
- A service has *settled* an epoch when it holds no part from it, and so no longer needs its list.

The first three of these are open to anybody while there is room, so a credential that is alone gets everything.
The others are meant to be far above what honest use needs. None of them is a setting.

| what | one credential's share, at each acceptor | beyond it |
| --- | --- | --- |
| the acceptor's threads | 512 messages in each turn of each socket, or fewer that are large or have long lists | they wait for the next turn; past 4 MiB, the sender has to repeat its packets |
| items in the lists of one message | 8,192 | the session is ended before they are decoded, and counted as malformed |
| transactions in flight, at the coordinator and at each service | an equal share of the limit, among the credentials that have any | sent back to [wait at the client](../docs/concepts/overload.md) once the limit is reached, and then refused as *busy* |
| the payloads of transactions in flight | an equal share of 16 MiB | sent back, and then refused, as in the row above |
| sessions | 1,024 for a service and 10,000 for a client, and as many new ones in each 10 s; 16 while the acceptor has 40,960 in all, and none once it has 48,128 | the process is told why, and tries again each second; `Dial` fails |
| memory for what its sessions send and are sent | 64 MiB; briefly up to twice that, if they use several of the acceptor's sockets | the session that holds the most is ended |
| ids in an epoch that has twice its usual size | 16,384 submitted, or 21,845 with recoveries, in a group of three | refused as *stale*, and the epoch stays open for others |
| ids in an epoch that has 80,640, from all credentials together | 341 in a group of three, and none once it has 107,520 | the same; the epoch is closed as soon as all acceptors can talk |
| packets that are sent to it again | 4,096, and then 2,000 a second and four for each that it acknowledges | they wait |
| recoveries | 16,384 at once, and 1,024 a second of those that need a ballot; a ballot from before a blackout counts as a third, in a group of three | ignored; the sender asks the next acceptor |
| recoveries that may leave a veto in a store, unless it may submit, which leaves vetoes too | 16,384, and then 128 a second | ignored; the sender asks the next acceptor |
| recoveries that began with an id alone | 4,096 at once, or 2,048 if they must wait for a machine or an operator; a client's leave half of each allowance free | ignored; the sender asks the next acceptor |
| lookups of transactions that nobody has decided or holds | all that there is room for, and 100 a second at an acceptor that is short of CPU and has other work | they wait, mostly in the client |
| a service's questions about parts that nobody else asks about | the same, and after a fault 2,048 at full speed | they wait, and the service's own new transactions give way to them |
| epochs in which it has recoveries, since each stays in memory | 256 | ignored; the sender asks the next acceptor |
| epochs opened on a roster's word, which the acceptor has not heard of | 64; none while all members can talk and at most F have had a new disk | ignored; the sender asks the next acceptor |
| reads from the archive | about 1,300 full lists a second, or 800 spilled epochs, or 80 of those if they lack the outcome; fewer if they have many aborts | lookups wait, and share reads; past 16,384 they are ignored |
| calls and replies relayed to a link that is 20 ms behind | 1 MiB at once, and 10 MiB a second; each counts as at least 1 KiB. None once it is 150 ms behind | dropped; the client repeats its call |
| open work, and questions about results and keys, at each replica of a service | 32,768, and 4,096 | the call fails as *busy*; the question is ignored |
| the calls of that work, and the bytes of their requests and replies | 65,536, and 64 MiB | the call fails as *busy* |
| replies of over 1 KiB on a service's link that is 20 ms behind | 1 MiB at once, and 10 MiB a second | dropped; the client repeats its call |
| a SQL store's connections for open work, at each replica | an equal share of three quarters of `WithConnections` | the call waits briefly, and then fails as *busy* |
| its say in whether messages to all services are coalesced | one round trip in each 25 ms, and the slowest of all credentials' is left out | ignored |
| claims to have settled | 50 a second | ignored; a service repeats its claim every 2 s |
| lists that a service keeps past retention | 65,536 | its transactions are refused as *busy*, and its word alone commits none |

A transaction with very many or very long service names counts as several, and none may name a service twice. A recovery
asks at most five of a service's sessions at a time, and ends 6 s after anybody last asked about it. After a blackout each participant of a transaction, and its client, can start its
recovery at any acceptor and from its own share. If one credential is all that asks, those beyond
its 16,384 vetoes can miss P4 ([check-5](bugs/check-5-more-stranded-parts-than-a-share.md)).

### What still reaches other credentials

Some costs do reach others, within those bounds:

- While an acceptor is away, or answers are overdue, a service can invent a transaction between
  itself and another. The other is asked about it and writes a veto, which holds no lock. Its store is given 16 of those
  at a time, from each credential in turn, and its own transactions do not wait for the rest. The vetoes go when their epoch closes. An invented *epoch* never does, so its few records stay.
- While an acceptor is away, some fifty credentials together can fill an epoch. A transaction in it of which no acceptor has a record then waits until that acceptor is back.
- A burst of recoveries shares the acceptors' thread and log with everybody. Thousands at once can raise the others' p99 from a few
  milliseconds to about 100 ms on a busy machine, until the credential's 16,384 are used up.
- While an acceptor is away, or answers are overdue, or in the epochs from around a restart, a service can also commit a transaction of its own that no client
  submitted. That stops, as its submissions do, once it keeps its share of lists past retention.
- A spilled epoch keeps 256 KiB of its aborts' reasons and service names, the shortest first. One that a credential has filled with
  aborts takes more of the share of whoever reads it: up to about half a second's worth.
- A service that answers slowly takes up room in the window of each client that goes on addressing it.
- When a service's key is revoked and it has no other, the lists that it appears in are kept, up to a
  retention's worth. To free them, issue it a new credential and run it until it has settled.

With an external issuer, all of a holder's certificates share one account. Revoking a key withdraws its claims to have settled, for every list that is still kept; with an external issuer that takes revoking the holder.

### With no credential

Until an address has returned a cookie, an acceptor keeps nothing for it and sends it no more
bytes than it received. After that, at most 576 handshakes of at most 89 KiB are pending, 64 for one
host, and a host with few takes a place from one with many. The rest are told when to come back. Their cryptography runs beside the
commit path, on half the cores. At most 1,024 TCP connections may carry packets with no session, each for ten
seconds, and each is sent at most 128 KiB. Behind a proxy all peers count as one host. The admin API holds at most 256 connections, and never makes
a new one wait: it closes one on which no admin has made a request, from the host that has the most.

## What is counted

`keelwright status --json` has these for each acceptor, and Prometheus has them as
`keelwright_link_rejects_total` and `keelwright_rejections_total{reason}`.

| counter | counts | tested against a running cluster by |
| --- | --- | --- |
| `link.rejects` | packets that are forged, replayed, truncated or stray; a network that duplicates adds some | `TestForgedReplayedAndTruncatedPackets` |
| `rejected.shed` | handshakes beyond the bounds | `TestAFloodOfHandshakesTakesBoundedMemory` |
| `rejected.foreign`, `.expired` | certificates, in a handshake or a live session | `TestForeignAndExpiredCertificates` |
| `rejected.revoked` | revoked certificates, in a handshake or a live session | `TestARevocationSpreadsAndLasts` |
| `rejected.impersonations` | votes in another service's name | `TestNobodySpeaksBeyondTheirCredential` |
| `rejected.forbidden` | anything else that a credential does not allow | the same |
| `rejected.malformed` | sessions ended for nonsense or a forged list | the same |
| `rejected.connections` | TCP connections closed for want of room | `TestIdleConnectionsCannotHoldUpARevocation` |
| `rejected.recoveries` | requests that would have begun a recovery beyond a share | `TestAFloodOfInventedIDsIsRationedAndNamed` |

Those are in `internal/server`. These count the rest of what goes beyond a share, and are tested in virtual time:

| counter | counts | tested in |
| --- | --- | --- |
| `rejected.sessions` | sessions ended at once | `internal/node` |
| `rejected.backlogs` | sessions ended for holding too much memory | the same |
| `rejected.packets` | packets left for their sender to repeat | the same |
| `rejected.submissions` | transactions refused because their credential had filled the epoch; `refusals` has every refusal, by cause | `internal/protocol/hostile` |
| `rejected.lookups` | lookups ignored because too many were waiting for the archive | the same |
| `rejected.reports` | a participant's reports of a higher ballot, each of which costs it one of its recoveries | the same |
| `rejected.claims` | claims to have settled | the same |
| `rejected.calls` | calls and replies beyond a share of a link that is full | `TestAFloodOfCallsLeavesRoomOnAFullLink` |
