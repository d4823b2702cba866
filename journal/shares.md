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
