# Small epochs, and acknowledging by floor

**Problem.** An acceptor's state grows with every vote: 30,000 transactions a second is 108 million an hour. The design
that we started from prunes by epochs of a few seconds, closed by a ballot that is "chunked and resumable", and keeps
each commit until every participant has acknowledged it. These choices were made by reasoning, before any code; the
figures for memory and disk are in `journal/benchmarks-one-machine.md`.

## An epoch ends after 2,048 transactions

A two-second epoch at 150,000 a second is 5 MB of digests from each acceptor, to be merged and sorted by the thread
that also commits. Chunking that needs a second protocol: ranges, resumption, and lists that are only partly accepted.
We made the epoch the chunk instead. Its list is about 32 KB, so each phase of closing is one message, and the archive
holds one value for each epoch.

The price is that the opener cannot stop clients from minting in an epoch, so one that swells to 64 times its size is
closed early. No one credential can [make it swell so far](shares.md).

## Every acceptor opens its own series

With one series for the group, somebody has to be its opener, and somebody else has to notice when it dies. With one
each there is no leader at all. An id then names its natural coordinator, which gives clients, participants and
acceptors the same order in which to fail over, for nothing.

An opener may use epoch numbers only up to a *reach* that a majority has saved. Without that, the survivors of an opener
could not know how many epochs to close, and a forged id could make them close four billion.

An absent member is not a special case: its seat names the last boot that the opener knew of.

## Participants acknowledge a floor, not a transaction

Acknowledging each commit costs five more messages a booking, which then have to reach every acceptor, and a list of
services stored with each outcome. Instead a participant says every two seconds, for each series, "I durably hold
nothing below this epoch", and a list records only which services appear in it. An absent service then pins whole
lists and not single commits, but only those of the half minute before it left, and only on disk.

What we got wrong: a commit that was still running was missing from the store's list of what it held, yet not covered
by the sync that followed. Review found it; see `earlier-bugs.md`.

## What an acceptor is not told

A coordinator does not tell the other acceptors the outcome. Anybody who needs it asks, and an acceptor that has
accepted a value can repeat that ballot's `Phase2a` to find out. Nor is a closed list announced: the others see in
gossip that it exists and fetch it, which is also how an empty disk is filled. One path serves both, so the rare one
runs all the time.

A `Prepare` does not carry the list of services either. It would let an acceptor commit an orphan whose coordinator and
client have both died, at about 40 bytes more in every `Prepare`. Nobody is waiting for such a transaction, so we abort
it after 40 ms. In `machine-dies` at 20,000 a second, 131 of 1.2 million transactions needed a ballot for that or any
other reason but a "no", and none needed two.

## A finished series leaves a tombstone

Each restart has every member open a new series, and a series' name outlives its lists. We looked for a way to forget it and found
none that is safe. Names are random, so no floor can cover them, and a member that came back with an old copy of a forgotten
series would find the others blank and willing to vote in it again.

So tombstones are the one thing that grows for good, by one for each member at each restart. They are written in every checkpoint, and
a store keeps a floor for each. They used to be sent to everybody who connected. Now members exchange a sum, and send them, 16 at a time,
only if it differs. Participants never needed them.

**Commits.** These choices are in `b9ec1e0`, and the exchange of tombstones in `dabe421`. The other options were only argued.
