# core-4301. A replica that reached only a minority got work on which it could never vote

**Fixed.** The fix of [open-13](open-13-a-lost-part-that-one-acceptor-knows.md) caused it for calls without a key. Those with one had it before.

**How it showed.** A search with real processes cut one of a SQL service's two replicas off from two of three acceptors. For as long as the cut lasted, transactions timed out, and the other service kept their locks for three seconds: 8 of 300, or 37 with one of those acceptors down. No outcome was wrong.

**Cause.** A part gets a vote only once a majority has listed it. The acceptor in reach saw a healthy session, and it learns that a replica is slow only from its votes.

**Fix.** A process that hears no majority of a group at two reviews in a row says so in a new field of its post, and that group's acceptors prefer another replica. On real processes, all 300 then committed.
The field follows the last one that `9d016a19` reads, so the messages keep their version. An acceptor of that release ignores it, and routes as it did.

`Failing` would not do, since a dispute may pass over a service that is failing, and this one can still say what it has applied.

**What went wrong on the way.** The fix was first taken out again (`afa54ca5`). No seed of `TestSeedsWithRivalStores` then had a store lack a commit, which that test requires. The simulator forges each field of a message with a draw of its own, so a new field gives many seeds another course.
The test keeps its seeds, and now also plays a script that must lose a commit.

**Tests.** `TestAReplicaThatCannotShowItsPartsIsTheLastToGetWork`, and the planted bug `minority-replica-gets-work`.

**Cost.** Such a replica still gets work for about a second after the cut, and for as long as the acceptor reaches no other.
