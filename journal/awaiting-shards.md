# Awaiting a service that has shards

**Problem.** `Await(id, "billing")` succeeded when the first shard had its part, and another had lost its own in a restore. A shard with no record may have had no part, or may have lost one, and nothing said which shards had taken part.
For the same reason it refused whenever the first shard had no part. It was [found by reading](search-of-shards.md).
`TestAwaitingAServiceFailsExactlyIfOneOfItsShardsHasLostAPart` now tries every set of three shards against a restore of the first, and of the second.

| option | why it lost |
| --- | --- |
| Take a record from any shard (`35083f81`). | It hides the loss of every other. |
| Speak only of the shard that is named (`3ed2e632`). | The first shard has its service's name, so a program from before the split silently asks for less than it did. |
| Refuse a split service's own name, and have the caller name the shards. | It deletes the most code. But after `ErrUnknown` a caller has only an id, and no library can learn the names at all. |
| Ask the acceptors. | They keep an outcome for the retention, and not its roster. |
| Every part at a shard keeps its roster. | Each part would pay for a row, for a call that few make. |
| Only a transaction with several shards keeps one. | A list that has expired, while a receipt has not, would look like a transaction with one shard. |

**The rule.** One bit of the id says whether any service has parts at several shards, as another already says whether there are results.

- If it is clear, one shard's record speaks for its service. A shard reads the roster, and refuses a part whose bit is wrongly clear.
- If it is set, each service's lowest shard commits the list of that service's shards with its part. `Await` finds the lowest shard that has a record, and asks all on its list. If it has no list, a lower one has lost its part or the list has expired, and `Await` fails.

The agent and the libraries call the same code. A first shard that has only a key now keeps an empty result like any other, since the list says whose result is the service's.

**Cost.** A client draws four nonces on average, where it drew two. A transaction with several shards of a service writes one more row for each sharded service. An idempotency key often makes it one.
Other transactions write nothing more. `Await` asks the shards in turn until one has a record, so it needs those to be up.

A client of `28b0bb78` leaves the bit to chance. It can reach two shards only through an upgraded service's calls, and half of those transactions are then aborted with a reason that says to upgrade it.
`Await` also fails, with `ErrExpired`, for half of its transactions from just before a split.
