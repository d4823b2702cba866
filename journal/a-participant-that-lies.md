# A participant that votes both ways

Recovery has since stopped believing such a participant; see [core-2](bugs/core-2-a-lying-service-changed-a-told-outcome.md).

## The problem

In simulator seed 8003858, at ea3cd28, a stolen credential of one service told two acceptors of three that it had vetoed its part, while the service itself
voted prepared. The two accepted an abort in ballot 0, and the client was told. The third accepted a commit. A higher ballot then heard from all three,
preferred the commit, and chose it. No acceptor had failed, so a thief could do this at will.

## Can honest participants do it?

No. An abort enters ballot 0 only after a store has durably vetoed its part, and that store never prepares it afterwards. If a commit is in ballot 0 too, the part
was held and then discarded, so an abort had been chosen in a higher ballot, which every later quorum finds. [The model](../verify/model/README.md) checks that in every state.

The seed showed a second thing, which honest participants did do. One learned of the abort while its part waited for a sync, and still voted prepared. To the acceptors that is
a vote sent a moment before the outcome arrived, which the model covers. It changed no outcome without the lie, but it gave the liar a vote that nobody meant, and it is now a no.

## Options

| rule | result |
| --- | --- |
| Prefer the commit, as before | A told abort becomes a commit, with all acceptors up. The model finds it. |
| Prefer the abort | A told commit becomes an abort, with all acceptors up. The model finds it. |
| **Prefer the commit, unless a majority reports the abort** | Safe in the model whenever phase 1 hears from all acceptors and no disk is bad. It adds no message or write. Chosen, for a transaction's ballots and for closings. |
| Decide ballot 0 only with three quarters of the acceptors, as Fast Paxos does | Argued only. That is all three of three, so every commit would wait for the slowest, and take a higher ballot while one is away. |
| Keep aborts out of ballot 0, and never believe one participant | Argued only; see below. |

## Why the lie cannot always be harmless

Let A have ballot 0's commit and B its abort, and let C be away. C may have accepted either, and that outcome may have been told. The honest participant has heard nothing and holds
its part. `verify/model/lies_test.go` finds both histories. So with aborts in ballot 0, A and B can only wait or guess.

They could wait for C whenever they see both values. But the liar has a second way. Let A and C have chosen the commit, C be away, and the liar tell the recovery that it has vetoed. That looks just like
an honest history, in which B and C chose an abort, the participants discarded their parts, and B then lost its disk. There the veto must overrule A's commit.
To tell them apart, recovery would have to hear from every other participant, in both phases, whenever an acceptor is away.

That has three prices, all paid by honest users. A decline would take eight hops and another round of syncs. While an acceptor is away, a service that is down would hold up the locks of every
transaction that it has a part in, where today any one participant is enough. And contradictory answers would hold the honest participants' locks until every acceptor is back.
What it would buy is small, since a service that lies can always vote prepared and then not apply its part.

So the lie can still split its own transaction while an acceptor is away or slow, after a bad disk, or after a majority has restarted. [security.md](../docs/concepts/security.md#threat-model) says so.
The simulator's checks are unchanged.

**Commits.** The model of the first three rules is in `710dfef`. The chosen rule is in `d6ab680`, and the first in its parent. The last two were only argued.
