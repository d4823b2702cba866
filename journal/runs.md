# Runs, and fetching ahead

**Problem.** One thread runs an acceptor's protocol. In `harborline` the coordinator's was 72% busy, at 24 µs a booking, and the slowest bookings waited for it.
In `BenchmarkTopRate` each member's took 7 µs, which ended the group at 138,000 a second.
A profile of the main job, by line, showed no costly step. It showed about a hundred cache misses a booking, each of which waited for the one before.

| the coordinator's state machine in `harborline`, at `6240f1a8` | µs a booking |
| --- | --: |
| submissions | 6.6 |
| votes | 5.1 |
| its own acceptance | 3.5 |
| the answers, and telling the outcome | 4.4 |
| the rest | 4.3 |

## Runs

The commits that a coordinator proposes in one turn share a message, a record and an answer, up to a packet. The coordinator packs them once, and a member copies those bytes to its log.
It looks each name up once, where it took three maps and a decoder. A commit that is alone in its turn goes as a `Phase2a`, so a light load is as it was.

**The argument.** A run has no rule of its own. A member takes it whole only if nothing has happened to any of its transactions or to their epoch, and then each would have been accepted by itself. Otherwise it is taken apart, and each proposal goes the long way.
An answer is counted in each transaction's own tally, by the code that counts a `Phase2b`. So every history with runs is one without them, in which some messages happened to arrive together and share a sync.
[The model](../verify/model/README.md) lets any message arrive at any time, and so covers it unchanged.

| choice | the other way | why |
| --- | --- | --- |
| The answer names its transactions. | A run has a number and one tally, as in the sketch. | A number can be confused across incarnations, and also within one that is resumed from a snapshot. The names cost 24 bytes and a lookup each. |
| A run is saved as its proposals, in one record of version 5. | A record of a new kind | `3970b333` reads a record of several messages, so an acceptor can still be rolled back. The same bytes go to a member of that release, so the protocol needs no gate. |
| Names are written out. Each service remembers its number in the last epoch, and checks it. | Services are numbered once in each run. | A packet holds about 17 commits, and of 400 services most appear in those once. |

**The checks.** `TestARunDoesWhatItsProposalsWould` gives two members the same past, in thirteen ways, and compares their answers, epochs and lists. Eight bugs are planted.
A hundred seeds of the simulator took 551 runs whole and 347 apart, and the sweep fails if it sees none of either.

**What the simulator showed.** Its starved acceptors pay for each message. While a run of thirty commits counted as one, they admitted far more, and four cases of a restart missed P4, by up to a second. Recoveries had become no cheaper.
They now pay for each commit of a run, as they did for each proposal, and those cases take 1.1 to 3.1 s, as before. A real acceptor lies between the two. So **whatever makes a commit cheaper also lets an overloaded group have more to recover,** and a further large gain should come with a bound on that.

## Fetching ahead

The pipeline shows the state machine its next 24 messages before it gives them. The machine then follows all their chains of pointers side by side, a link at a time, with prefetch instructions ([`ahead.go`](../internal/protocol/acceptor/ahead.go)).
The fields that every transaction reads come first in their structs, and an epoch's coordinations are in a flat table, whose slots have addresses. None of this reads anything into a decision.

## Each change by itself

Two runs of one build differ by more than these changes do, so they took turns within one run, for 0.1 s at a time (`c78730fe`). The figures are CPU for each commit, in µs, over four spells of 6 s.
The flat table and the order of the fields are in every column, and were not timed by themselves. `BenchmarkTopRate` ran on four cores of a busy machine, and `harborline` on 32 that ran nothing else.

| | neither | runs | and fetching ahead | and in the shards too |
| --- | --: | --: | --: | --: |
| a member's state machine in `BenchmarkTopRate` | 7.4 to 8.5 | 5.9 to 6.8 | 5.0 to 5.6 | 5.1 to 6.4 |
| the coordinator's in `harborline` | 20.3 to 20.5 | 18.9 to 19.2 | 18.7 to 19.3 | 18.8 to 19.2 |
| the whole coordinator | 167 to 172 | 166 to 168 | 168 to 169 | 164 to 169 |
| a follower's state machine | 5.7 to 6.0 | 4.2 to 4.4 | 4.4 to 5.0 | 4.4 to 4.8 |
| the whole follower | 26 to 27 | 24 to 26 | 24 to 26 | 24 to 25 |

**Both raise the top rate, and the main job hardly notices either.** Runs save it about 6 µs of 800. The last column had the link's shards fetch their sessions, keys and queues in the same way. It gained 1% at most, and was left out.

These ran in turn with `6240f1a8`, on 32 cores. The host took 2% of the CPU in the first run of `harborline`, and under 1% in the rest. The later build has the shards' fetching, and other changes to the services and clients.

| | `6240f1a8` | `c78730fe` | target |
| --- | --- | --- | --: |
| `BenchmarkTopRate`, thousands a second | 125, 147, 146 | 176, 183, 178 | 250 |
| its allocations a booking | 35 | 23 | |
| its garbage a booking, KB | 11.3 | 8.5 | |
| `harborline` for 5 s: p50, ms | 16.9, 8.9, 9.0 | 8.2, 8.1, 8.3 | |
| p99, ms | 365, 17.2, 15.6 | 16.7, 14.2, 13.2 | 10 |
| acceptors' CPU a booking, µs | 205, 226, 216 | 212, 215, 215 | |
| with six acceptors, once: p99, ms | | 18.6 | 12 |

An earlier set of runs lost 30 to 49% of the CPU to the host, and compares nothing. Its one quiet run was of `peak` at 100,000 a second with runs, which failed 22% in its first seven seconds.

**Wrong guesses.**

- We expected fetching ahead to halve the coordinator's state machine in `harborline`. A shard hands it only a few messages at a time there, so there is probably little to fetch side by side. That was not traced.
- We took the state machine for the limit of `peak`. In a profile of it at `6240f1a8`, services took 147 µs a transaction, clients 92 and acceptors 67, and every role waited for a core for longer than it ran.

**What stands in the way.** At the top rate the state machine is still 96% busy, with a flat profile. Submissions, votes and answers are over half of it, and only [lanes](lanes.md) would take those off its thread.
In `harborline`, 56 of the coordinator's µs are in `sendmmsg`, and 26 of those wake a service. Its shards take 53 more outside the kernel, on no line more than 2.4.

## When the coordinator dies

The sole coordinator of `harborline` lost its power once, and did not return. No booking failed, and that second's p99 was **64 ms,** against a target of 50. So the 123 to 366 ms of `machine-dies` probably belong to its return, or to the other faults.

| begun this long after the death, ms | median wait, ms | p99, ms | what was happening |
| --- | --: | --: | --- |
| 0 to 20 | 47 to 56 | 79 to 86 | The clients have yet to suspect it. |
| 20 to 40 | 44 to 51 | 73 to 76 | They have all turned to the next member, which asks for the votes again. |
| 40 to 100 | 31 to 52 | 48 to 73 | It answers about as fast as new bookings come. |
| 100 to 130 | 17 | 31 | The backlog clears. |
| 130 and later | 9 to 11 | 12 to 18 | |

Detection is a third of the wait. The rest is a backlog of about 1,200 bookings, on a machine with a quarter of its CPU to spare. Nothing was changed.

## An acceptance cannot stand in for a listing

[open-13](bugs/open-13-a-lost-part-that-one-acceptor-knows.md) would close if the embedded store's parts were on a majority's lists before any vote counted. A run puts each commit on those lists anyway, so we looked for a way to make that enough.
[`Accepting`](../verify/model/marks/accepting.go) is the model. In each variant a member accepts only where it would have listed.

| variant | three or four members | five or six |
| --- | --- | --- |
| The run is the listing, if its votes came promptly. | Unsafe. The coordinator accepts, and is then cut off. That is the bug's own story, and promptness does not change it. | Unsafe |
| The coordinator accepts only after another member has. | Unsafe. It crashes before its own listing is on disk, and the other member is cut off. | Unsafe |
| It also syncs its own listing before it proposes. | Safe, for one more sync | Unsafe. Two members know, and a majority can miss both. |

The cause is Paxos's own: **one acceptance is enough to commit later,** since a recovery cannot tell it from what is left of a quorum. So half of the group must know of a part before the first acceptance, and that takes an earlier exchange.
The last variant was not built. It does nothing for six members, which production is told to run, or for the direct path, where every member accepts by itself.

To have [the coordinator list](the-coordinator-lists.md) each part after its vote, as it does for SQL stores, was tried again at full size, once. `harborline` then had a p50 of 13.8 ms and a p99 of 31, against 8.1 and 14, and acceptors took 234 µs against 215.

What remains is to list at admission, during the prepare. With runs that should take about one more run a commit, and no wait. It still needs [the second kind of entry](the-coordinator-lists.md#the-options), which no mark may cover and every checkpoint, closing and retirement must carry.
And on long links the services would show their own parts, which [broke P4](bugs/open-13-a-lost-part-that-one-acceptor-knows.md). It was not built, and **open-13 stays open.**
