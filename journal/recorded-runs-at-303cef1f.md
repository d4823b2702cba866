# Recorded runs with restores, joined calls, PgBouncer and credentials

In 1.77 million calls at `303cef1f` and `a3099dc0`, no data was lost and no transaction was split. **One answer was wrong,** after a restore, and [record-14001](bugs/record-14001-a-twins-commit-was-called-lost.md) is now fixed.
Two runs that overloaded MySQL missed the five seconds, and `keelwright lost` failed beside a loaded MySQL ([record-14002](bugs/record-14002-lost-fails-beside-a-loaded-mysql.md)).
The recorder and the checker were written afresh, use only the public API, and are not in the repository.

## What ran

Two clients used `Commit`, `Go`, repeated `Submit`, `Exec`, steps and joined HTTP calls. Both drew the same keys, for 30% of the calls, or 3% at rates over 1,000 a second. Some calls were declined, gave up or outstayed the lease.
The services were on the embedded store, PostgreSQL 18, that through PgBouncer, and MySQL 8.4, with two replicas for each database. Six acceptors always had a spare.

Each program had a network namespace, and each with data an ext4 file system. A power cut shut that down without a flush, and all 82 lost a file that had not been synced.
In 62 rounds, acceptors, services, databases and clients were killed, paused, cut off or split, or lost power alone or together. A disk of a bare majority came back old or empty. About half of the rounds lost 5% of UDP packets.
There were 993,812 commits, and 2.97 million rows were read back. The runs had six cores, which other work shared at times.

| commit | run | acceptors | calls a second | calls | longest lock in a calm, s | verdict |
| --- | --- | --: | --: | --: | --: | --- |
| `303cef1f` | faults, every store | 3 | 150 | 18,960 | 8.2 | **late** |
| `303cef1f` | faults, every store | 6 | 150 | 25,506 | 8.1 | **late** |
| `a3099dc0` | the first, with its seed | 3 | 60 | 6,130 | 1.7 | held |
| `a3099dc0` | the second, with its seed | 6 | 60 | 6,305 | 0.8 | held |
| `a3099dc0` | faults, embedded | 6 | 2,000 | 179,870 | 0.6 | held |
| `303cef1f` | sudden start and overload | 3 | 12,000 | 462,843 | 1.2 | held |
| `a3099dc0` | the same | 3 | 4,800 | 325,474 | 0.6 | held |
| `a3099dc0` | the same | 3 | 9,600 | 552,618 | 0.6 | held |
| `a3099dc0` | the same, 24 services | 6 | 2,400 | 162,207 | 1.1 | held |
| `303cef1f` | restore, PgBouncer | 3 | 40 | 2,301 | 0.2 | **wrong** |
| `a3099dc0` | the same, with its seed | 3 | 40 | 1,912 | 0.0 | held |
| `a3099dc0` | restore, embedded | 6 | 120 | 7,657 | 0.2 | held |
| `a3099dc0` | restore, PostgreSQL | 3 | 120 | 7,219 | 1.1 | held |
| `303cef1f` | security, every store | 3 | 90 | 7,668 | 2.9 | held |
| `a3099dc0` | security | 3 | 60 | 4,115 | 2.0 | held |

An overload offered four times the run's rate. A sudden start at 9,600 a second had 1.8% of its calls refused and a p99 of 377 ms, and one at 12,000, on busier cores, had over half refused.
The restores listed and repaired 1,180 parts. Each repair was sent twice, beside the clients' retries, after a power cut of the store. In three restores only a bare majority had the last commits, and it then lost power and one disk.

| promise | what the record must show |
| --- | --- |
| P1 | One outcome for each id, at the clients, at the services, in the books and at a last lookup. A booking is in all of its stores once, from one try, or in none. None that was declined commits. |
| P2 | A told commit is applied. Nothing that is submitted while half of the acceptors or more are away is given an outcome meanwhile. |
| P3 | No service votes on what was refused, and no failed call is applied. Every service commits within five seconds of each repair. |
| P4 | No store holds a part through five seconds of calm. The stores are asked five times a second. A minority of acceptors, a client or a replica may be away in a calm. |
| The lease | PostgreSQL has no open work for over 3.5 s of calm. |
| Results and keys | A result is that of the run that was applied. A key commits once, its repeats get that id and those results, and an error is final. |
| Locks and reads | No update is lost, `ReadYourWrites` sees its row, and no call is answered twice. |
| Restores | A backup is refused. The list has each lost commit and no other, only those get `ErrLost`, and the books end whole. |
| Results of others | A client of another name gets no value, by key or by id, also after a repair. It asked about 2,461 bookings. |
| Roles | A client reaches only the services that it names. A store that claims another service's part does not make it commit, and another cluster's credential is not served. |
| Rotation | A new profile is noticed within a second, whether it is renamed into place, overwritten with its old time, or behind a link. The slowest of 132 took 0.53 s, and of 20 external certificates 0.45 s. The CA changes under load. |
| Revocation | None of the 875 calls that began afterwards commits. An acceptor that was down refuses the key, alone and after a power cut. |

## The checker can fail

Each run doctors its own record in 16 ways, or in one if it is large, and every one was caught. With stamps that ignore an overwrite, rotations took up to 10 s, and were flagged.
A quorum one too small **passed once.** The planted bug had left the acceptors' own count of their peers, and the recorder began to count an outage late. With both corrected, it gave 4,639 findings.

Two rules were wrong at first. One forbade the result that a repair's own step sets. The other gave a whole call five seconds, though each of its tries has them. That one flagged 120 calls in the two late runs, and later runs time each transaction.

## The late runs

At 150 calls a second the cores were full, and the median commit often took over a second. In one sample, 22 of MySQL's threads were waiting for a core. Of the 68 late parts, 55 were MySQL's, seven were embedded, and six were PostgreSQL's.
Six of the embedded ones had a part in MySQL. This looks like [record-7001](bugs/record-7001-a-slow-mysql-keeps-locks.md), but was not traced further, nor compared with an earlier commit.

Eight more runs at `9192646d` had one core each, or shared one, and are not counted above. No answer was wrong. Five held, including a restore of MySQL. Two were late, with a lock of 5.3 s and open work of 4 s, and one ran out of time.

`TestAReplicaThatOutlivesARestoreKnowsOfIt` failed once on those busy cores, because the other replica stopped as one that had gone back in time. That was [core-17007](bugs/core-17007-an-outdated-mark-stopped-a-replica.md).

## The list beside a loaded MySQL

After a restore of MySQL under 120 calls a second, `keelwright lost` failed in three runs of three, after 35 to 80 s. The errors were "did not answer in time", 1205 and "no connection is free". It was not traced.
The one time that it was run again to its end, its list was complete. Those runs' books were not checked, and they are not counted above. At 10, 40 and 60 calls a second it succeeded.

## Not reached

Shards, several groups, standbys, reservations, MariaDB, gRPC, the other languages, upgrades, `keelwright pause`, `Drain`, clocks, delayed packets, groups of four or five, floods, and the full rate.
No sudden start had a sole coordinator. The power cuts tear no write, and lose nothing that a device has been given, so they do not test the log's direct writes. The public API cannot forge a message, so the acceptors' own check of a vote was not attacked. Two seats went to a spare.

## After the last fix

Eight runs were repeated at `50c1abe7`, whose product is that of `9192646d`, on 28 cores. They had three acceptors, six with a spare, a restore of each kind of store, a sudden start with an overload, and both parts on credentials.
All held, in 666,307 calls and 40 power cuts, and the longest lock was 2.2 s. The SQL runs had 70 calls a second, which is near the rate that had held above, and not the rate that had been late.

`long-absence`, `six-minutes-away`, `zone-stays-away` and `endurance` ran for their full length at `9192646d`, but at 300 bookings a second and on a busy machine. None had a violation.
