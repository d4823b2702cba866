# A search for wrong answers in shards

The shards' code was read by somebody who had not written it, and each suspicion was tried with real acceptors and stores. The five rules of a move held.
Every find was where something passes beside them. The tests are in `verify/e2e/shards/operator_test.go`.

## What was wrong

| what happened | why | the rule now |
| --- | --- | --- |
| A committed part was lost, in the embedded store and in PostgreSQL. | It was prepared before the split, so it shared no slot, and the drain did not wait for it. | A process closes no slot until the parts that it held at its first such order have ended. |
| Two shards served one slot. | A repair gave the slot back to the first shard, since the second's disk was lost. That disk then came back. The model has only one restore. | A repair opens no slot that another shard has, and takes none from a shard that serves it. It stops, and the operator chooses. |
| A new client was redirected for ever. | The slot had passed through a shard that was then restored, and had forgotten it. | Any shard that another names as an owner is mended. |
| An embedded shard's `Get` gave nil, and its `Update` wrote rows that no handler saw. A restored one took updates that the repair deleted. | Reads ignored the slots, and both took the service's name literally. | They use the shard's rows, and check the slot as a part does. |
| `Await` gave an empty result for an `Exec`. | The first shard had only kept the key, and kept an empty result for that. | It keeps none, and `Await` asks the other shards for it. |
| Two commands moved no slot in 200 transactions. | Each cleared the other's move away after 250 ms, and a move took longer. | One that is overtaken pauses at random, for up to twice as long each time. |
| A killed command's slots stayed closed while the new shard was down. | The next command did nothing until every shard answered. | It first reopens what it can. |
| The example's checkout charged no more cards. | A hundred captures that always failed filled each batch. | Those that have failed least go first. |

For the first, every drain could have waited for all held parts, as MariaDB's does. But one part in doubt would then stop every move, whatever its slot.
For the second, letting either shard win would delete commits that may have no other copy.

Four more were closed afterwards. Their tests are in `edges_test.go`.

| what happened | the rule now | what lost |
| --- | --- | --- |
| With an acceptor away, a replica from before the split was paused in a prepare. Its slot moved, it went on, the part committed, and the row was deleted. | The first move waits 8 s, by when the database has ended or prepared any such transaction. | Asking the server for its open transactions needs other SQL and privileges in each database. |
| A restored embedded shard took an `Update` before the acceptors had answered. | `Update` waits for them, and is refused at a shard that is not served. | Waiting there too would hang a program that seeds before it serves. |
| `Await` for a service returned while another shard held its part, or said that the first may have lost one. | The first shard says that it is one. The client then waits for the rest, and refuses if only they have a record. | Succeeding then would hide a part that the first has lost. |
| A pause in a move held, and a report saw a row twice. | It is refused at once while a shard has copies, leftovers or doubts. | Waiting cannot end, since the pause holds the move back. |

## What held

A held part keeps its slot when an embedded store is reopened. Two quick commands for different numbers of shards ended with every row once.
Commands that were interrupted at random moments left no slot closed. Nothing was found by reading in pauses, in keys from before the split, or in an earlier release's clients.

## What is left

- That a SQL store cannot tell whose a row is does not make a limit, since the schema can. The PostgreSQL example now has a trigger that does. MariaDB and MySQL have none.
- A replica that was paused before a part's first statement could outlast the 8 s. [The database now shuts it out](replicas-from-before-the-split.md), and the wait is gone.
- `Await` had to be given the shards' names. That has [since been closed](awaiting-shards.md).
