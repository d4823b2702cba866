# The coordinator has a part listed

## The problem

Since [open-13](bugs/open-13-a-lost-part-that-one-acceptor-knows.md), a SQL store's part must be [on a majority's lists](a-key-is-shown-first.md) before its vote counts. The service saw to that itself, with a `Show` to each member and a `Shown` back.
With six members that is twelve messages for each part, on links that seldom have anything else to carry. In a simulated fleet of 16,000 processes a booking took 214 packets, and 63 without them.

It also gave `databases` its tail. Each second every acceptor sent a store all its recent parts, on the session that carries prepares and outcomes. That could pass a megabyte.
Half of it was shown parts, which the store threw away. Most of the rest it had voted for itself. A search of the history found the cause, at an eighth of the scenario's size:

| commit | p99 of each run, ms | bytes a booking |
| --- | --- | --: |
| `9d016a19` | 21, 18, 16 | 3,800 |
| `8884aa0f`, which looks for every commit | 43, 36 | 4,700 |
| `66285188`, which shows every part | 63, 101 | 9,200 |
| `3970b333`, with the lists left out | 26, 23 | 7,200 |
| `3970b333`, with the lists and with no look in the store | 103 | |

## The options

| option | cost | verdict |
| --- | --- | --- |
| The service shows the part. | Two outer messages for each member, a round trip and a sync | Kept as the fallback. |
| **The coordinator keeps the vote, and has the members list the part.** | The same round trip and sync, between acceptors, shared by all the votes of a turn | Chosen. |
| The same, once for each transaction, after its last vote | Fewer bytes | Not built. A replica that died while another service was slow would lose its vote, since members list only for a live session. |
| The coordinator has the parts listed while they prepare. | No wait, if a prepare takes longer than a listing | Sketched without its safety rules. It had a p99 of 23 and 20 ms where showing had 26 and 23, both with no routine lists. |

The last is quicker, and needs a second kind of entry. A part that is listed before it exists may not be covered by a mark, so it has to stay until its outcome is known, through checkpoints, closings and retirements.
Every part that was refused, or never reached its service, would then look lost after a plain crash. And an answer would have to name each store's serving writers, since the voter is not yet known.
Listing after the vote needs none of that: the entry is the one that a `Show` makes.

## The rule

**A member lists a part for a coordinator exactly when it would answer a `Show` from the voter.** The coordinator keeps the vote to itself until a majority has. No acceptor lies, so that vote is as good as one that was never sent.

A `Show` says which board its sender has vetted, and a board's version means something only within one session. The first sketch put a version for each member in the vote, and so could have taken one session's for another's.
Now the process says it in its ordinary post, which travels in that session, and the vote names only its mark. A process draws a new mark when its database fails over, so the mark also says which server had the part.

The member's board says whether it would list. A process leaves a part to its coordinator only if a majority says so, which also keeps the new messages from an acceptor of `3970b333`.
It shows the part itself on the direct path, at a round trip of 100 ms or more, for about a second after a replica starts, when it is asked twice or inquired of, when it loses its coordinator, and at the first review after 200 ms.

## Short routine lists

Every commit is still looked for before a mark covers it.

- A routine list leaves out what has only been shown.
- It leaves out what was listed under the asker's own mark. The process puts such a part on its watch *before* it votes, exactly as if a list had named it. So it does not matter whether it ever learns the outcome.
- Another replica's parts stay in, so a dead replica's are looked for. So do those that were shown directly, since a `Show` names no mark, and all from before an acceptor's restart.
- What remains is spread over 25 rounds of 10 ms, in pieces of at least 64 parts.

To let each replica cover its own commits would empty the lists for several replicas too. It was not built: an entry would need an owner that can change while a cover is on its way.

## What it gains

These are single runs on four cores of a busy machine, so only the counts are steady. The first table is 50 services with sockets of their own, six acceptors, 625 bookings a second and 5% loss.

| `shows_parts` | outer packets a booking | all packets | bytes | CPU, µs |
| --- | --: | --: | --: | --: |
| true, before | 120.7 | 134.8 | 24,100 | 5,860 |
| true, after | 33.2 | 77.0 | 12,300 | 3,730 |
| false | 32.8 | 55.3 | 8,100 | 2,550 |

The target was 1.2 times the outer packets of a run that lists nothing, and that is 1.01. The second is `databases` with two stores, at 1,250 a second.

| replicas | bytes a booking, before | after | p99 before, ms | after |
| --: | --: | --: | --: | --: |
| 1 | 10,200 | 5,900 | 109 | 37 |
| 2 | 10,400 | 6,500 | 134 | 72 |

## The checks

[`Listing`](../verify/model/marks/listing.go) is the model, for three to five members. It finds a wrong answer without any one of seven rules.
[The stories](../internal/protocol/listing_test.go) catch ten planted bugs. In the simulator's seeds with marks, the sweep must see parts both listed and refused.
