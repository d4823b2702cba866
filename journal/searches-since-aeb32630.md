# The searches since aeb32630

Three searches ran on the unchanged programs of `aeb32630`, and three attacked the fixes. None was by whoever wrote the code. The classes are model-labelled, and [the ledger](bugs/README.md) has each find's state.
The machine's load average was 25 to 400 on eight cores, so a time that held is evidence, and one that was missed is mostly none.

| search | finds | wrong answers among them | what held |
| --- | --- | --: | --- |
| The core, by recorded runs | record-30001 to -30005 | 1 | Below. |
| Clients and connectors | conn-31001 to -31008 | 5 | 8,649 operations beside 164 faults, with TypeScript, Java, gRPC, MySQL's standbys, reservations behind PgBouncer, and NATS. That checker was not tried on a planted bug. |
| The operator's tools | ops-32001 to -32009 | 5 | `add`, `retire`, `replace`, `rejoin`, `force` and moves, with killed commands and blackouts. |
| The fixes to restores and a store's check | fix-33001 to -33005 | 4 | Two upgrades from `aeb32630` under load. The store's check got less of the time, and gave no find. |
| The fixes to databases | fix-33101 to -33105 | 4 | 7,300 commits beside crashes and maintenance, with one replica of `aeb32630`. MySQL's switchovers and reservations were not tried. |
| The other fixes | fix-33201 to -33205 | 4 | 8,900 calls beside kills and hung syncs. Java's forms, the recipes and the repeats to a full peer were only read. |

**The fixes caused eleven bugs:** fix-33001 to -33005, -33102, -33103, -33105, -33203, -33204, and -33301, which CI found. The other attacks' finds are cases that a fix had missed. The fixes for all these have not been attacked.

## The promises, by a record

Twelve runs at `aeb32630` had 102,631 calls, 313 faults and five restores, in groups of three to six, with spares, two groups, TCP alone and PostgreSQL.
Without a restore, no outcome changed, no part was lost or doubled, no key committed twice, and no result was wrong. Locks stayed in record-30001 and -30002.
With one, a lost key committed twice (shard-16002 and user-25001), and a repeat lacked values (record-30005). The record has not been made again since the fixes.

It did not reach the full rate, overload, clocks, full disks, a service's power cut, `replace`, `force`, copies in a pause, joined calls, shards, MySQL, the libraries, upgrades or security.

## Leads that are left

- Floors may rise during a restore under a running service, or a failover to a standby that lags. A logical dump may drop a prepared part below them.
- Replicas that are given a generation together may end each other's hold on keys. One try showed nothing.
- `keelwright_clock` has no witness row. `SendBatch` and `CopyFrom` through a pooler seem to skip the check of the server.
- TypeScript's check may run inside a transaction that a pool's hook has left open.
- A keyed `Exec` was once aborted on `keelwright_fence_pkey`, and not tried again. MySQL's error 1205 was not retried in three loads.
- `Run` is not tried again when its PostgreSQL session is terminated.
- At a round trip of 180 ms, a commit once took 5.9 s. Fetching 64 results of 32 KiB took 9 s.
- By reading, `replace` can race a spare for a seat, and a revoked service keeps every list that names it.
- Beside heavy load, the audit's `steps-lost-after-word` and `shards-restored` missed their times. Neither was traced.
- Once, in `steps-last-commits-lost` on one starved core, a client was told that a commit was readable, and its service, killed 50 ms after learning of it, had not recorded applying it. It applied it on its restart. The kill may only have cut the record off.
