# A search of the core's changes since 3970b333

Somebody who wrote none of them read the changes for the history that each argument misses, and then tried it.
That took 21 runs of 18 new scripts for the audit, three scripts that drive the commands, and two kinds of story. Only the tests of the finds were kept.

| find | class | from these changes |
| --- | --- | --- |
| [core-7002](bugs/core-7002-two-lost-writes-leave-no-room-for-another-disk.md): a zone's lost writes and an emptied disk split a transaction | a wrong answer, by the table of sizes | the promise was, and is corrected |
| [core-7001](bugs/core-7001-a-rotation-revived-an-overlapping-credential.md): `rotate` undid `issue --replace` | other, fixed | yes |
| [core-7003](bugs/core-7003-a-new-shard-did-not-say-what-it-waited-for.md): `shard add` did not say what it waited for | other, fixed | yes |
| [core-7004](bugs/core-7004-a-pause-failed-in-an-acceptors-upgrade.md): one pause failed, and said so | other, open | not known |

## What held

No run of the audit changed an outcome, or lost or doubled a part or a key.

| rule | what was tried |
| --- | --- |
| Vouching | Twelve power cuts that took two disks' last writes, with four and six acceptors, and those who remembered paused for 11 s or more. Some had dead services, SQL replicas or a further restart. Three runs of 14 restarts beside a dead zone. |
| | 24 stories with controls, in which the bare majority had missed a new series or 150 s of epochs. |
| Names | A second store beside an emptied disk began nothing, even after a restart. A new shard closed no slot while it waited. Services went up, back and up again with an acceptor away. Four stores were restored in a cluster of both builds. |
| The upgrade | Every process was upgraded amid floods, pauses and crashes, and the acceptors rolled back, with three and with six. Six failovers with both builds running. Acceptors upgraded and rolled back during a move. |
| Failing stores | Twelve crashes of a database in quick succession, in each of three runs: one replica, two, and joined calls. No service stayed refused. |
| Credentials | Processes that knew only a retired group from their first profile slept through a rotation and revocation of every acceptor's key. All came back, also if the acceptors were down as they read the revocation. `KEELWRIGHT_STATE_DIR` and `rejoin --authority` refused bad paths clearly. |

## Runs that failed for waits or refusals

Twelve of the 21 did. The first sixteen ran four at a time on four cores.

| runs | symptom | explanation |
| --: | --- | --- |
| 1 | Lookups stayed *unknown* with four acceptors. | Half of the group was known to be lost, which takes an operator. |
| 2 | A few locks waited for a flapping database while an acceptor was away. | They look like [check-10](bugs/check-10-a-dead-service-holds-up-a-whole-majority.md). |
| 4 | Repeats waited out a pause. | [check-4202](bugs/check-4202-a-repeated-submit-waits-out-a-pause.md). One also had core-7004. In two, the last lookups were cut off after two minutes, so their check is incomplete. |
| 1 | Four refusals as a restored store's wait ended. | It had waited for an absent acceptor, as a restored store must. |
| 4 | Refusals as *busy*, or answers just over five seconds. | Not traced. Processes queued for a processor. Two were run again at about half the rate, and passed. |

## Not reached

- Two disks that lose their writes in a cluster of both builds, which is not promised.
- A store that is restored, or a second one, together with a zone's lost writes. A name that is given while a group retires.
- The fixes of shard-5201 and core-5301 were read, and only the first was exercised.
- Rolling back MariaDB's tables, the libraries and the agent, and external certificates.
