# Short of CPU

**Problem.** With three clusters at peak on eight cores, locks were held for up to 7.8 s, long after every vote had been cast.
An audit had once seen 14 s. Nobody knew why, and P4 had been reworded to ask that processes "get their turn on a processor".

It is easy to reproduce: start three runs of `peak` at once under `taskset -c 0-7`. At `42e4503` the slowest transaction took
3.2 to 4.4 s in one such trial, 6.0 s in another with `hiccups`, and 13.7 s when the machine also had other work.

## The cause

We had every process log its turns, queues and messages twice a second, and traced one transaction in 32 through all of them.

- An acceptor got 5 to 20% of a core. Its socket held 1 to 7 MB, and round trips between acceptors were 200 to 680 ms.
- It still had 1,500 to 5,000 transactions in flight. Its limit never falls below 512, and compares each round only with the one
  before, so it does not mind a wait that is long but steady. Transactions that have failed over may take twice the limit, and those with a
  service that looks slow are not counted at all. On a starved machine that is many of them.
- So a transaction took about a second, which is when its client and its services begin to ask other acceptors about it. Waiting
  15 ms for a core also gets a process suspected, and then they ask at once. In one half second an acceptor received 24,276 such
  questions, and 584 new transactions.
- Each question to another acceptor begins a recovery, which probes all three, repeats the coordinator's phase 2, or runs a ballot.
  That is several times the work of a commit, and it waits in the same queues.

From there the queues grow with no new work at all. It is a metastable failure (Bronson and others, 2021): one cluster of
three would tip over and commit a few thousand bookings in 20 s, beside another that committed 100,000.

**Wrong guesses.** Before the traces we suspected lost packets at full sockets, but the kernel had dropped none. We also suspected
outcomes queueing behind prepares in a participant's workers, but the
traces put the seconds at the acceptors and on the way to them. Stretching timers had been [tried before](patience.md),
and had not been enough: an orphan's wait of four round trips had itself grown to over a second.

## What we tried

Three runs of `hiccups` at once, 20 s each, on eight cores of a machine whose other load kept changing. One trial a row.

| | slowest transaction, s | commits of 600,000, in the three clusters |
| --- | --- | --- |
| as it was | 13.7 | 5,000 to 108,000 |
| only patience with a peer that has just answered late | 10.0 | 88,000 to 114,000 |
| only a ceiling at the coordinator, while its links are 250 ms behind | 2.4 | 48,000 to 53,000 |
| the ceiling, a shorter wait for orphans, shedding at the client, and patience | 1.9 | 86,000 to 95,000 |

Curing the false suspicions is not enough, but it wins back most of the throughput that shedding costs.

**The signal** is the age of a link's oldest unacknowledged message, less the least recent round trip. A transaction's own wait
would not do, since a slow service or a long link must be allowed thousands in flight. The age covers our own queue and the sockets
at both ends, so it shows whichever process is starved, and it needs no estimator. Four things are left out of it, each after it had misled us:

- messages that later ones have overtaken, or loss on a long link looks like a queue;
- the time for which the peer was suspected, or one pause of 250 ms refuses 1,700 bookings at 8,000 a second;
- a pause of our own, unless another ended within two seconds before it. An acceptor that resumed after 2.5 s cut its ceiling to 86 with 172 transactions
  still in flight, and refused all new work for 200 ms. That narrowed a client's window from 3,140 to 5, and 4,100 to 4,800 bookings were refused;
- a route that has become longer, after two seconds.

**The numbers** came from the simulator, which can now give a process a fraction of a core. Our first model charged by the byte, so
that a resent packet cost as much as new work, and it collapsed whatever we did. Charging by the packet and the message gave the same picture
as the traces. With 2,000 transactions a second offered to acceptors with a 150th of a core, the slowest took 25 s before (the run ended) and 1.7 s after.
A threshold of 100 ms did a little better than 150 ms there. But in two trials in the lab it cost about two thirds of the commits, most likely because short queues mean small batches.

**Saved transactions** cannot be refused, and at first were not shed, so a client that saved each one before submitting it still held locks for 16 s
in that simulation. The client now offers such a transaction in the form that can be refused, and on "busy" keeps it in its own line.
Served oldest first, that line committed 9 transactions in four seconds, since each was sent just as its caller gave up. So a stale line is served newest first.

## Result

Three runs of `peak` at once on eight cores, 20 s each. Two trials of each version, alternately.

| | P4 violations in six runs | slowest transaction, s | longest lock, s | commits a run |
| --- | --: | --: | --: | --- |
| `bdeb915`, before | 63,752 | 24.6 | 22.0 | 800 to 107,000 |
| `203feeb`, after | 0 | 2.0 | 1.2 | 46,000 to 76,000 |

Five clusters on the same eight cores had no violation either, and their slowest took 4.2 s. After the rule about single stalls, one more trial of three gave 2.4 s.

## A link that loss has made narrow

The lab's `draw 9018` has payloads of 2 KB, and 30% loss in bursts. Three of its transactions were decided after 5.02 s, having spent 4.3 s in their client's queue.
The age of the oldest message shows that too late: in the 150 ms before it counts, the client admits seconds' worth. Each row is 16 runs, on as many machines.

| | slowest transaction of each run, s |
| --- | --- |
| Before | 3.3 to 4.8 |
| Ask about a transaction on a link that is not congested | 2.9 to 4.4 |
| Also count half the time that the queue will take to leave, at one window to a round trip | 2.6 to 4.3 |
| Count all of it, but no more than the time since the peer was last suspected. Chosen. | 2.2 to 3.3 |

Without that last bound, the queue that one stall leaves looked like lasting congestion.

## What is left

- Shedding takes 150 ms to begin. In the simulator, when every process suddenly has a 300th of a core and some twenty times the
  work that it can do, what was admitted by then can take longer than 5 s.
- Under an overload that lasts, a saved transaction waits at its client, holding no locks, until its context ends. To answer it sooner would take
  a ballot, which costs more than the commit that there is no room for.
- A cluster that does not tip over commits less than it did: about 60,000 against 100,000 in the runs above.
- A transaction of 4 MiB can miss its vote deadline under the race detector, with several clusters to a core. Sending it again less often did not help.

## Stalls

A stall of 200 ms used to count as an outage, and refused bookings while everything ran. A new transaction holds no locks, so it now waits a second
for a majority, or for a service that has only just gone. It waits at most half of what its context allows, or a caller in a hurry would be told *unknown*
where it had been refused. We first made saved transactions wait too, and the simulator found a caller that gave up and resubmitted every 100 ms, and so never got an answer.

**Commits.** The chosen rules are in `b56f723` and `97a1bbf`, and the one for a narrow link in `f8b1125`. Options with figures and no commit were trials that were not committed.
