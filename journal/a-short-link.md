# A shorter path through the link

**Problem.** A service spent 65 µs a booking in the link and the codec, against about 25 in a stand-alone model of the commit path, and made 16.8 system calls. The model seals a packet once and sends the same bytes twice,
so that its receiver drops the copy undecrypted. It sets no timer at a service, and its socket is in Go's poller itself. We tried each of those in the product. **Only fewer alarms were worth keeping, and the gap to the model remains.**

## Where it goes

This is `perf` over 100 services on four cores, with 1.7 batches and 479 µs of services' CPU a booking.

| | µs a booking |
| --- | --: |
| the kernel: sending | 36 |
| the kernel: the poller, with its context switches | 39 |
| the kernel: setting timers | 15 |
| the kernel: receiving | 14 |
| the link, with a prefetch of 14 | 59 |
| the codec | 7 |
| cryptography | 7 |

No function of the link takes over 3 µs. The cost is the first touch of each object after a sleep, so a copy, which finds all of them warm, is nearly free already.
At the coordinator a third of `sendmmsg` is waking the receiver, and the rest is the network stack.

## Each change by itself

The variants took turns within one run of 40 services at 2,400 bookings a second, 22 times each, on four cores of a busy machine. Two controls differed by 3 µs at the services and 6 at the coordinator,
and the other columns' noise was up to 12. The switches are at `5b305df6`.

| change | services, µs | coordinator, µs | count | |
| --- | --: | --: | --- | --- |
| none | 413 | 396 | | |
| An early alarm is left alone while it is four usual turns away. | 407 | 395 | from 2.35 settings a booking to 1.69, and 0.19 wake-ups by it against 0.18 | kept |
| The same at two turns. | | | 1.17 settings, but 0.22 wake-ups | lost |
| A service with nothing to answer acknowledges at once, and not by its alarm. | 402 | 406 | 0.12 wake-ups by the alarm | about 3 µs at full size |
| A packet is sealed once, and its copy dropped undecrypted. | 405 | 377 | | lost |
| A packet and its copy leave in one segmented send. | 398 | 382 | 2.39 wake-ups by packets against 2.63 | lost |
| The socket's bell is not asked before a wait, which can miss a packet. | 427 | 413 | one system call fewer a wake-up | no gain |

The two that looked best then ran in the whole of `harborline`, on a machine of 32 cores whose host took 1.7% of the CPU. Neither saved anything there, and each has a price.

| | CPU a booking, µs | p99 of five turns, ms: least, median, greatest |
| --- | --: | --- |
| none | 815 | 12.8, 14.2, 20.3 |
| sealed once | 819 | 12.7, 14.8, 16.7 |
| segmented sends | 823 | 13.5, 13.8, 20.5 |

- **Sealing once** hides every rescued loss from the receiver, whose measure of loss decides whether there are copies at all. So it needs a new kind of packet, agreed in the handshake.
- **A segmented send** is one buffer until it reaches the wire, so a queue or a filter on the way drops the packet and its copy together. The lab's loss is drawn above the socket, and would hide that.
- **The watchdog stays,** at two system calls a batch. It is all that relieves a handler that blocks.
- **Small handles for parts** were not built. The whole codec is 7 µs.

**Wrong guess.** We expected a third copy of each vote to cost one cheap packet. It cost 35 µs, probably since a further copy waits for an eighth of a round trip, and so for an alarm.

## Which of the link's mechanisms still gain

Each was turned off by itself. We expected to delete several, and deleted one: the slower polling while an acceptor holds its messages.

| mechanism | load | with it | without it | |
| --- | --- | --- | --- | --- |
| slower polling while holding | `harborline` | p99 of 17.8 ms | 16.5, for 4 µs | deleted |
| no copies while they are in vain | loss in runs of four | p99 of 14.3 ms, 795 µs | 18.3 ms, 811 µs | kept |
| shards poll together | `harborline` | followers take 48 µs | 59 | kept |
| outcomes wait for 16 ms | `harborline`, against 5 ms | services take 391 µs | 413 | kept |
| a client's messages are lazy | `harborline` | 787 µs | 784 | kept for [quiet clients](holding.md), which we did not run again |
| steps are held by their gaps | 20,000 a second in steps, one run each | p99 of 125 ms | 189 if all are held, 142 if none is | kept, on weak evidence |
| patience with a listener that is behind | the simulator's starved acceptors | longest lock 3.8 s | 9.0 s | kept |
| a service spaces its timers | a simulated fleet's blackout | longest lock 1.2 s | 2.9 s | kept |
| dialers are told when to return | the same | locks end after 2.7 s | 3.2 s | kept |
| a pause of our own is no queue | the simulator's starved acceptors | longest lock 3.8 s | 2.9 s | kept, since that load has no pause |

Lingering, swamped sessions, lazy acknowledgements, polling itself and the measure of CPU demand were not turned off again. The first two need a real fleet, and their own entries have their figures.

**Copies to and from services are the next to question.** With none, the p99 was 11.8 ms against 13.1 on a quiet host, and 25 against 29 on a busy one, at the same CPU.
They stay, since they should gain wherever there is CPU to spare, and we did not measure that again.
