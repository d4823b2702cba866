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

Two runs of one build differ by more than these changes do, so they took turns within one run, and the state machine's thread timed itself. The figures are its CPU for each commit, at each of three members.
This is `BenchmarkTopRate` on four cores of a busy machine, over two spells of 4 s. The flat table and the order of the fields are in every column.

| | neither | fetching ahead | runs | both |
| --- | --: | --: | --: | --: |
| the first spell, µs | 9.0 to 9.4 | 6.3 to 6.5 | 5.5 to 6.2 | 5.5 to 5.9 |
| the second, µs | 7.0 | 6.9 to 7.0 | 5.5 to 5.8 | 4.4 to 4.7 |

A booking of that benchmark allocates 23 times and 8.6 KB, where it had 35 and 10.0.
With 120 service processes at 3,000 a second a turn has one or two bookings, and fetching ahead gained nothing that we could see.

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

What remains is to list at admission, during the prepare. With runs that should take about one more run a commit, and no wait. It still needs [the second kind of entry](the-coordinator-lists.md#the-options), which no mark may cover and every checkpoint, closing and retirement must carry.
And on long links the services would show their own parts, which [broke P4](bugs/open-13-a-lost-part-that-one-acceptor-knows.md). It was not built, and **open-13 stays open.**
