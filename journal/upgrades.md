# Upgrades

## The problem

Two things were claimed and not shown. The test of a rolling upgrade went from `HEAD` to `HEAD`, so no change of format could fail it.
And every store refused the data of `df0bf7a`. The guide's way round was to copy the rows out and drop the store's tables. That lost the idempotency keys, so a retried
order was booked again, and it could not be followed for the embedded store, which had no way to list its keys ([ops-201](bugs/ops-201-earlier-stores-could-not-be-upgraded.md)).

## A running cluster of 28b0bb78

[The test](../verify/e2e/upgrade) compiles one small application against both commits, and replaces 13 processes one at a time. Every other one is killed, and the rest are stopped.

| choice | other option | why |
| --- | --- | --- |
| an application of its own | pin the audit's `oldestCompatible` | The audit builds each commit's own audit, so the two must share settings and records, and the old build's bugs would be judged by new rules. It is still there for packet loss. |
| two fixed orders, acceptors first and last | a random order | Together they make each build of each role meet both builds of the others, in every run. |
| parts that the old build is made to leave held | rely on the kills | With four workers, a kill often finds nothing held. The old services fail to apply five commits and an abort, which stay held through the whole upgrade. The agent's store cannot be wrapped so, and has only the kills. |
| a random token as each row and result | count rows | A part that is prepared again has another token, so it shows even if the count is right. |

The first version took 128 s on three shared cores, of which 31 s was compiling, and committed 419 and 504 orders. Most of the rest is waiting for each restarted acceptor's lists, and for the peers of a killed process to notice.

## Stores with short ids

Commit c0aa780a made ids 36 bytes in place of 28. They are in the fence, the ledger, each key's record, and the hash under which each result is kept.

**The acceptors are not upgraded.** Their messages and directories have other formats, and a drained cluster has nothing that a store needs. So the stores join a new cluster, and their fences, floors and registers are
emptied: no old transaction can be sent to it. Those builds gave a store no identity, so it takes one as a new store does. Keys are hashed with the service's name and not the cluster's, so they hold if the names stay.

**Keys and results were the hard part.** Both are rows of one table, under a SHA-256 hash whose input is not kept. A key's record begins with an id, and must grow. A result is the application's bytes,
and is under the hash of the short id, in another service's store.

| option | verdict |
| --- | --- |
| Rewrite each value that parses as a record | A guess: a result may parse as one. |
| Give the command all the stores, and rehash each result that a record names | The stores are on different machines, it would need a commit across them, and results without a key would be lost. |
| Keep the old claims in a second table, and look in both | One more statement in every keyed call, for ever. |
| Put the same eight bytes before every value | Chosen. A record then begins with a valid long id, whose series no acceptor can open. A service that is asked for the result of such an id hashes the short one, and strips the prefix. |

The chosen one leaves about 50 lines in the running product, and adds one comparison to a lookup and to a fetch. The first plan was to pad ids at the end. That needs to know which values are records, which is the guess above.

A lookup of an old id is answered *expired* by the client itself, since the new cluster has no group that could answer. `Await` takes a result that is not empty as proof of a commit. An empty one is none, because a plain store gives that for any id.

**Interruptions.** In PostgreSQL the upgrade is one transaction. In MariaDB each change of a table commits by itself, so those come first and can be repeated, and the prefix and the version share one transaction.
The SQL is fixed at 28b0bb78's formats and alters tables in place. Dropping them and running the store's own schema was shorter, but loses their grants.

For the embedded store, three designs were considered, and only the last was built.

| option | verdict |
| --- | --- |
| Build new tables beside the old, and rename | Between the two renames there is a log with no tables, which `Open` could take for a store that has never flushed. |
| One batch | It holds the whole ledger in memory. |
| Pages of 4,096 rows, each with a cursor in the same batch, under a version that no build opens | Chosen. The test cuts the power at each of its 53 to 60 writes and syncs. |

It replays the old log itself, since many programs exit without `Close`, and could otherwise never satisfy it.

**What it does not check.** It cannot tell that an old replica of a SQL store is still running, unless that holds a part. Refusing whenever the database has other sessions would refuse every shared database.
A key that such a replica commits afterwards is still found taken, so it does not commit twice, but its record has no prefix and cannot be read. An old reservation replica is stopped, because its routines are dropped.

## The fixtures

Each of the three builds ran a real cluster and wrote its stores, which are in `verify/e2e/upgrade/testdata`: about 80 kB in all. Building those commits in each run would cost 71 s.
`go test ./verify/e2e/upgrade -run Regenerate -regenerate` writes them again.
