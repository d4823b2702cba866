# A search of four fixes

We read the fixes for [replicas from before a split](replicas-from-before-the-split.md), [seeded shards](seeded-shards.md), [awaiting shards](awaiting-shards.md) and [widened counters](widening-a-counter.md), and ran what looked weak.

| found | what was done |
| --- | --- |
| With a standby and twelve callers, the first move took 26 s in MariaDB, and had not ended after 25 s in MySQL. Each try stalled the service for a second. A vote there reads the fence from another connection, behind the `ALTER` that waits for its part. | A try waits 6 s, by when such parts are aborted. The move then took 4.5 and 6.7 s, and the caller that we timed waited 3 s at most. These are single runs on a busy machine. |
| A try that timed out was repeated after 250 ms, so a long dump would stall the service throughout. | The shard rests for 15 s. |
| `Await` withheld the result of some transactions from before a split. | It gives the result. [The error remains](bugs/part-300-a-part-from-before-a-split.md). |
| An abort gives back the old unit to a sold-out row. | The fix was [taken back](bugs/sql-600-a-new-unit-looks-like-a-widening.md). |

To hold back new work in the process before the `ALTER` would save those aborts. We did not build it, since other replicas would still send theirs.

**What held.** In all three databases a standby took over after the first move, and served steps at two shards with no deposit lost or doubled. In MariaDB and MySQL the altered table can be made again from its definition, and rebuilt.
Reading found no way to lose a seeded row, to make `Await` confirm a lost part, or to get an old replica past the guard of held rows.
