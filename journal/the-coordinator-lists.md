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
It shows the part itself on the direct path, at a round trip of 100 ms or more, while acceptors' syncs take 50 ms, for about a second after a replica starts, when it is asked twice or inquired of, when it loses its coordinator, and at the first review after 500 ms.
That was 200 ms at first. In a starved run, where waits reached half a second, a booking's outer packets then rose from 17 to 22, since a queue passed for a failure.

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

The target was 1.2 times the outer packets of a run that lists nothing, and that is 1.01. The scenario was not run at its full 400 services.

The second is `databases` at 10,000 a second for 8 s, in turn on a machine of 32 cores that ran nothing else. Each row is three runs.
The host took 22% and 13% of the CPU in the first run of the first two rows, and 6% in that of the last. The disk stalled for 0.1 s in those with a star.

| build | p50, ms | p99, ms | bytes a booking |
| --- | --- | --- | --: |
| before (`713d2a45`) | 198, 27.8, 26.6 | 4% failed, 67, 163* | 9,600 |
| after (`fcfb73da`) | 40.2, 23.2, 22.6 | 75, 44, 42 | 5,300 |
| and no commit is looked for, which is unsafe | 25.5, 21.8, 22.4 | 46, 114*, 42 | 5,300 |
| or no part is listed, which is unsafe too | 17.4, 15.7, 16.1 | 36, 35, 36 | 5,400 |
| after, with two replicas | 182, 72.5, 70.3 | 808, 172, 155 | 5,600 |

The listing and the short lists were not timed apart, since a list can leave out only what has been listed under a mark.

**The target of 25 ms is missed, and the lists are no longer why.** The machine is 85% busy, at 2.4 ms of CPU a booking, most of it for 16 database servers. A store's prepare alone has a p99 of 22 ms.
Listing still costs 6 ms on the real disk, so to list during the prepare could gain at most that. A wrong guess was that the burst of looks each second came next: without them nothing changes.
Two replicas of a store of reservations [take turns at one lock](reservation-log.md), and their time goes in the prepare. On four cores their p99 was 35 and 26 ms with the looks, and 46 and 31 without.

## The embedded store

To list its parts too would close open-13 for it. **It stays off,** since the main job cannot pay for it. Both ways were tried (`f44d24dc`), on `harborline` with 50 services at 3,000 a second, on four cores of a busy machine.

| the embedded store's parts are | p50, ms | p99, ms | acceptors' CPU a booking, µs | bytes |
| --- | --- | --- | --- | --: |
| not listed | 4.6, 4.5, 5.1 | 8.6, 9.7, 12.1 | 362, 363, 452 | 4,450 |
| listed after their votes | 10.2, 6.2, 8.0 | 23.0, 17.6, 17.3 | 544, 460, 521 | 5,450 |
| listed at admission, with only the messages and records, and no wait | 7.2, 6.8, 6.1 | 17.1, 15.4, 15.6 | 514, 513, 504 | 5,230 |

Acceptors cost more for each booking at this size than at the peak, so the share matters more than the figure: about a third more.
On slow disks and long links the service shows the part itself, so the misses of P4 that [the first attempts](bugs/open-13-a-lost-part-that-one-acceptor-knows.md) met would be back too.

One lead is untried. In a group of three, the coordinator and any one member are a majority. So it could save a listing by itself, propose, and accept only after another has. That adds a sync and no round trip. [A model](runs.md#an-acceptance-cannot-stand-in-for-a-listing) has since shown that it is safe for three or four, and no more.

## Runs were not built

One accept and one log record for many transactions would share the framing and the answers, and nothing else. In a profile of `BenchmarkTopRate` on four cores, all appends to the log were 2.7% of the CPU, and the answers 2% apart from telling the outcome.
What is dear is done for each service of each transaction, which a run would keep: reading its name (6%, in all messages) and adding to its list (4.5%). That last is over a third of an acceptance, and partly the benchmark's own: its services keep no marks, so their lists only grow.
A sketch with runs raised the top rate by about 15%, and did nothing for `harborline`'s p99.
[They were built later](runs.md).

## The checks

[`Listing`](../verify/model/marks/listing.go) is the model, for three to five members. It finds a wrong answer without any one of seven rules.
[The stories](../internal/protocol/listing_test.go) catch ten planted bugs. In the simulator's seeds with marks, the sweep must see parts both listed and refused.

With every part listed, P4 was [already missed](bugs/part-4201-shown-parts-are-late.md) now and then. Of 200 seeds with slow disks, 3 missed it before and 4 after. It was 7, by up to 1.1 s, until slow disks turned the listing off: a recovery had to wait for the part to be shown. Of 200 at a round trip of 600 ms, where the coordinator lists nothing, 2 did and then 4.
