# One service over many stores

## The problem

One process takes about 50,000 parts a second, so the busiest service capped a cluster near 110,000 bookings a second, and a SQL store far sooner.
A user could split it by hand into several names. But then a stale client wrote to the old owner, and a key that was retried at another store booked twice.

The plan was a library at both ends: 1,024 slots, a table of them in each store as the only authority, and five rules for a move.
[Package `shard`](../internal/shard/doc.go) has the rules. Fixed shards are only shards whose slots have stopped moving, so there is one mechanism.

## The decisions

**How a running service becomes sharded.** A replica that does not know of shards writes with no fence, and one without shards was to pay nothing.

| option | why not |
| --- | --- |
| Every part of every service reads a flag | It costs all services a statement, and an earlier release would not read it. |
| Replicas poll for the flag | A paused replica is unsafe, and no other answer depends on time. |
| A setting alone | A replica that lacks it commits at the wrong owner, silently. |
| **The store claims its name under another identity, in the next generation** | Chosen. The acceptors already turn away a process with the wrong store, whatever its release. The old replicas stop at once, and not one by one. |

**Where an idempotency key lives.** With the caller's `By`, it would add no participant. But two tries with different `By` would both commit, and the claims from before the split are
hashes, whose `By` nobody knows. So a key's slot is the first ten bits of its own claim's hash. Old claims are then in their slots already, and a slot's claims are one range of an index.
The price is that with N shards, (N−1)/N of keyed transactions have one more part. A key's second claim, which has its result, had an unrelated hash. New ones begin as the first does.
Old ones stay at the first shard, and a client that is told "taken, with no record" asks there. A copied claim begins its retention anew, so such a key can outlive its record, and is then answered *unknown*.

**The fence across replicas.** Counting work in memory does not cover a SQL store's other replicas. Checking after the prepare, against a drain that lists held parts, is unsafe, since
any replica may vote for a held part. So work takes a shared lock in its own transaction. With one lock, a slot that is never idle could never be closed. The embedded store therefore has
a second row, and PostgreSQL has `FOR KEY SHARE`, which only the drain conflicts with. InnoDB's queue is fair, but a held part can lose a shared lock, so there the drain also waits for every uncommitted fence row.
A joined call's lock can go with another call's savepoint, so it is checked again before the vote.

The records are rows of the table of claims, so no store's format changed. A redirect is a vote's reason and not a new cause, because an earlier acceptor hangs up on a cause that it does not know.
`Stale` would have fitted, but a participant casts no vote with that.

**A move is made of ordinary transactions.** Closing, each page, the switch and deleting are steps, so they needed no new channel, and a store that loses one is caught as for any commit.
The command keeps no state. Copying while the slot is open and then catching up, as Vitess does, would need a log of changes from each application. That was left out, so a slot is closed for its whole copy.

**Restores.** A service cannot ask another, so a restored shard cannot check itself. But it is served only in a higher generation, so each record names the one in which it was opened, and
counts in no other until `shard repair` has asked every shard.

## What went wrong

The model found two owners in the first repair. A shard got a slot, prepared to give it back, and was restored to before both. The other shard held the committed switch, and its table still said "receiving, and the
restored one owns it". The repair believed that. I had foreseen this for a shard in doubt, and not for one that had forgotten the slot. Now no slot is settled while another shard is receiving it.

The first test under load passed over aborts, and so missed that no joined call could succeed at a second shard. It now needs a commit of each kind at each shard.

In the lab, up to half of a client's bookings were refused while slots moved. I took that for lack of CPU, and it was not. Tries with one idempotency key conflict, and the client counted those as conflicts over hot rows.
It tolerates some while commits are quick. Once a move had slowed them, it cut itself to a few tries at once. Leaving such tries out, by itself, took the failures in one addition from 1,241 to 0 at 1,500 a second, and from 3,312 to 0 at 2,000.

## Figures

All are from three crowded cores, so the times are noisy.

| half of a million rows of about 10 bytes move | embedded | PostgreSQL |
| --- | --: | --: |
| slots in a move, once that has settled | 4 to 8 | 2 to 4 |
| they were closed for, in the first and last moves, ms | 170 to 360 | 100 to 260 |
| the whole test, s | 63 | 47 |

`go test ./verify/e2e/shards -run ManyRows -rows 1000000 -v` repeats that. The embedded store's rows are not ordered by slot, so each move scans them all, which was most of its time.
In PostgreSQL, 20 MB of wide rows took 8 s. A SQL service's first move holds up other work for at most six seconds a try, and about three in MySQL with a standby.

`scenarios/reshard.toml` has 75 processes, which fill three cores at 1,000 bookings a second, so it was not run at its own 15,000. No run had a violation.
Seconds 25 to 30 are counted as the power loss's, since a booking belongs to the second in which it arrived.

| changes to the scenario | bookings a second | failed outside the power loss | median time for which a move closed its slots, ms |
| --- | --: | --: | --: |
| none | 1,000 | 11 of about 44,000 | 884 |
| one client, and one process for the other services | 1,500 | 0 | 96 |
| two services and two clients | 5,000 | 0 | 390 |
