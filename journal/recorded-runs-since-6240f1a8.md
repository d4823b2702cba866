# Recorded runs with power cuts, spares, groups and shards

No answer was wrong in 295,457 calls, at commits from `1b68649a` to `8ab66355`. Two of the 15 runs missed the five seconds, both with a MySQL that was short of CPU.
The recorder and the checker use only the public API, share no code with the product, and are not in the repository.

## What ran

Two clients made 100 to 400 calls a second, with `Commit`, `Go`, repeated `Submit`, `Exec` and steps. A quarter had a key that both clients drew.
The services were on the embedded store, on PostgreSQL 15 or 18 and on MySQL 8.4, with two replicas for each database.
The clusters had three acceptors, six, or six and a spare. Three runs added a group of the other size under load, and four split an embedded service into three shards during the faults.

Each program had a network namespace and an ext4 file system of its own. A power cut shut that down without a flush, so unsynced writes were really lost.
Acceptors, services, databases and clients were killed, paused, cut off and split, and lost power alone or all at once. Spares took seats, and a disk of a bare majority came back old or empty. Half of the rounds lost 5% of UDP packets.
There were 153 rounds of faults, with 143 power cuts and 192,523 commits.

| promise | what the record must show |
| --- | --- |
| P1 | One outcome for each id, at the clients, in the stores and at a last lookup. A booking is in all of its stores once, or in none, and none that was declined commits. |
| P2 | A told commit is applied. Nothing that begins while a majority is dead is told an outcome meanwhile. |
| P3 | Nothing that was refused is applied. Every service commits within five seconds of each repair. |
| P4 | No store holds a part through five seconds of calm. The databases themselves are asked. In the 13 runs that held, the longest took 3.9 s. |
| Steps, results and keys | The rows are those of the runs that the client saw. A key commits once, its repeats get that id and those results, and an error is final. |
| Locks and reads | No update is lost, `ReadYourWrites` sees its row, and no call is answered twice. |
| Shards | A move loses and doubles no row, and no account is in two shards. |
| Restarts | No crash or power cut needs an operator, and no program ends by itself. |

## The checker can fail

It caught eight doctored records in every run. With the log's syncs taken out, a power cut left an embedded store that would not open.
A quorum one too small **passed twice.** The recorder first killed four of six acceptors where three suffice, and then began to count an outage a moment after the kill. With both corrected, it showed 18 answers that no majority had saved.
Only the last four of the 15 runs have the corrected check.

## The two late runs

Each shared four cores with two other runs, on a busy machine. MySQL held parts through six seconds of calm, once with three acceptors and once with six. In the first, the embedded stores each kept one too. In the second, the MySQL service also twice committed nothing within five seconds of a repair.
There the median commit took about a second with no fault, and such a cluster by itself uses 3.2 cores. With more room the same seeds held, at 2.5 s and 3.9 s.

With a whole cluster and a busy loop on one core, the first miss repeats in two of two runs, and **so it does at `6240f1a8`.** We add it to [record-7001](bugs/record-7001-a-slow-mysql-keeps-locks.md). Where the store spends that time was not traced.

## Not reached

Restores and repairs, `Drain`, PgBouncer, SQL shards, standbys, reservations, joined calls, the lease, the agent and the other languages, upgrades, credentials, pauses, clocks, delayed packets, torn writes, groups of four or five, and the full rate.

## After the last fix

Six more recorded runs, at `1b5dda6c`, all held: 187,854 calls, 75 rounds of faults and 58 power cuts, on the embedded store, PostgreSQL and MySQL, with groups, shards and a spare. The longest lock took 1.1 s.
