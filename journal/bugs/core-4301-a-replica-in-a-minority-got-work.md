# core-4301. A replica that reached only a minority got work on which it could never vote

**Open.** The fix of [open-13](open-13-a-lost-part-that-one-acceptor-knows.md) caused it for calls without a key. Those with one had it before.

**How it showed.** A search with real processes cut one of a SQL service's two replicas off from two of three acceptors. For as long as the cut lasted, transactions timed out, and the other service kept their locks for three seconds: 8 of 300, or 37 with one of those acceptors down. No outcome was wrong.

**Cause.** A part gets a vote only once a majority has listed it. The acceptor in reach saw a healthy session, and it learns that a replica is slow only from its votes.

**Tried,** in `d3c66e08`. A process that hears no majority of a group at two reviews in a row says so in a new field of its post, and that group's acceptors prefer another replica. On real processes, all 300 then committed. But no seed of `TestSeedsWithRivalStores` then had a store lack a commit, which that test requires, and there was no time to mend that. The new field probably shifts its draws: the next 270 seeds had nine such stores.

`Failing` would not do, since a dispute may pass over a service that is failing, and this one can still say what it has applied.

**Test.** `TestAReplicaThatCannotShowItsPartsIsTheLastToGetWork`, whose case of a minority is expected to fail.
