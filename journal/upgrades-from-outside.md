# Old programs, old data and upgrades, checked from outside

**Question.** Do the programs of `3970b333` still work, does all earlier data open, and does a loaded cluster upgrade with the parts that [the standing test](upgrades.md) leaves out?
The new build was that of `a8d63392`, or a few commits later. The machine was heavily loaded, so only counts are given. The drivers were made for this check, and are not in the repository.

**Finds.** No upgrade lost data or answered wrongly. One upgrade step was missing ([lang-11003](bugs/lang-11003-the-seals-header-had-no-upgrade-step.md)).
Reading the repair of lost keys showed two wrong answers: [shard-11001](bugs/shard-11001-a-repair-doubled-a-retry-whose-key-had-moved.md), which is fixed, and [shard-11002](bugs/shard-11002-a-lost-key-commits-again-after-a-move.md), which is open.

## The programs of 3970b333

| what ran against the new build | result |
| --- | --- |
| the tutorial, Harborline with its `curl` commands, and the package examples of the root and the embedded store | passed unchanged |
| the booking example and its tests | passed. The first run of its GORM test lost a lease at a load average of over 200, which was not traced. It passed when run alone |
| the first client and participant in Java, TypeScript and Python | booked, and repeated their keys |
| the old Python library's 102 tests | two failed, from the documented break in middleware |
| the old TypeScript library's 118 tests | one failed from that break, and one showed lang-11003 |
| each old library with the new agent, and the reverse | all six were refused with both versions named, and applied nothing, as the guide says |

The guides' Go fragments were not run. Their functions were compared, and the only exported one that has gone is the stores' undocumented `GuardRows`. The references have lost no command, flag, setting or metric.

## Data

The three oldest builds wrote their fixtures afresh, and those were upgraded whole. No test had run earlier builds' shards, or their tables in MySQL.
So `3970b333` and `9d016a19` each split a service in the embedded store, PostgreSQL, MariaDB and MySQL, and were killed just after four commits at frozen shards. SQL then held four parts, or in one run one.
The new build opened all eight, and moved slots to a third shard. Each of 244 orders kept its key, id, result and one row.

An acceptor's records and lists have version 6, the rosters 3 and a slot's record 2. The archive's keys keep version 5, and have gained the rosters, which `3970b333` never reads. The guide's table lacked the rosters and the slot's record.

## Upgrades under load

The first three had services in four languages, with agents, on PostgreSQL with a synchronous standby. Every other process was killed, and the rest were stopped. At the end each committed key was sent again, except where the client's own database took part, and every booking was compared with its rows.

| upgrade | bookings | keys sent again | wrong |
| --- | --: | --: | --: |
| acceptors first, back to `3970b333` but for two acceptors, forward again, and a failover | 1,358 | 364 | 0 |
| acceptors last, with a failover half-way | 663 | 176 | 0 |
| twelve shards, with a move before and one after, and a failover | 1,952 | 707 | 0 |
| the booking example, with gRPC, MariaDB and an outbox, and its services back again | 721 | | 0 |

Both releases' `shard add` refused the mixture. Tries failed mostly while a service's only process was restarting, and a few during moves and the failover.

## Second reading

The fix of [mix-108](bugs/mix-108-a-lost-key-that-no-acceptor-knows.md) holds while no slot moves. Sixteen trials of different orders of a list, a move, a retry and a repair, with listed and stated keys, showed the two bugs above.

[The wake-up changes](a-wake-ups-cost.md) showed nothing. Each of a write's three waits ends only with its own event or an error, so no vote precedes its sync. A prefetch never reads through its addresses.
A job and an evicted row are zeroed before they are used again. An abort's note is read only for a part that the store lacks, so it does no harm after an abort that failed.

## Not tested

- The old guides' commands for Kubernetes, external certificates and backups, and the old Java library's own tests, with Spring.
- `28b0bb78`'s data, and unsharded data of `9d016a19`, beyond what the standing test does. It was read, and not run again.
- The steps that concern grants, since the databases' users were administrators, and an upgrade beside a standby of MariaDB or MySQL.
