# Telling two moves of one slot apart

## The problem

Shards are restored to before a move, and the move is made again with newer rows. Then one end comes back from the first past. Both moves can have the same count, so a repair took the old target for the new one, and `Await` confirmed rows that no shard had ([ops-5022](bugs/ops-5022-a-backup-from-another-clusters-move.md)).

## The options

| option | why it lost |
| --- | --- |
| Count restores, or the clusters that a store has joined. | A new cluster counts afresh, and one backup can be taken to two clusters in turn. |
| Order moves by the command's clock, as `3970b333` did. | A wrong clock hides the loss. With three shards, an abandoned source passes even with a right one, since its time is merely earlier. |
| Compare the two ends' times for equality. | A heir that has passed the slot on no longer has that time. A clock that is behind the slot's last time gives no new one. |
| Put the last name and the new one in the generation's 41 spare bits. | No format changes, but each name gets at most 20 bits, so about one loss in a million would be hidden. |
| Keep every name in the record. | It is exact, but a table of 1,024 slots must fit in one reply of 32 KiB. |
| **A random name, and a link to the generation before, at both ends** | Chosen. The largest table grows from 22,536 bytes to 31,752. |

Only the first two were built before. The rest were judged on paper.

## The rule

A move adds 32 random bits to its slot's name, and a shard refuses one that leaves the name alone. Names still rise, because clients of `3970b333` take a fall for a loss. They no longer order anything.

A shard whose record its heir does not follow is *stranded*. The repair gives that shard a generation above the owner's. The owner has then missed a move, and what existed already does the rest: it names the loss, tells the former owners and keeps their leftovers. So the command still keeps no state, and may be killed at any point.

## What the model found

`Pasts`, in `verify/model/shards`, lets any of three shards go back to any earlier state. My first rule passed with three moves and three restores, in 12,057 states, and failed with four of each.
A slot moved back to a stranded shard before any repair, which replaced the only record of the lost move. Now no slot moves while the shards disagree, and the target checks that it has not been restored since the command looked.

| moves | restores | states | violations |
| --: | --: | --: | --: |
| 4 | 3 | 104,579 | 0 |
| 4 | 5 | 2,690,238 | 0 |

The tests run the first. `go test ./verify/model/shards -run Whatever -restores 5` runs the second.

## Moves that left no link

A heir that passed a slot on under `3970b333` has no record of how it got it, so at first its time was believed. With `Unlinked`, the model has that release make the first moves, and it found `Await` confirming a lost part in eight steps.

| whose unlinked record is doubted | result |
| --- | --- |
| Nobody's | Wrong, within 29,048 states. |
| Everybody's | Not built. A service that grew from two shards to three has such slots, so a healthy one would have `Await` fail after the upgrade. |
| If the giver or the heir was ever restored | Right in 265,409 states, but any restore of the first shard would name a loss. |
| **If the heir was ever restored** | Chosen. Right in 170,050 states. With four restores and no regard for the times at all, it is right in 1,276,614. |

A table already says how often its shard was restored, so no format changes. The model does not run the repairs of `3970b333`. If one of those has replaced the only record of a lost move, nothing can find it.

## The cost

- A record that has moved takes 53 bytes for 44. Work still reads one record, and sends nothing more.
- One link reaches back one move. A shard that is restored across two later moves of a slot makes the repair name a loss that there may not be. So does a slot that returns to a former owner and moves on again, which the command plans only after restores.
- A restored shard that passed a slot on under `3970b333` makes a repair name a loss once, though there may be none.
- `3970b333` cannot read a record with a link, so a service's replicas must all be upgraded before its next move or repair. Until then its records are written as they were.
