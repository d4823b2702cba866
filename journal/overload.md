# One rule for overload

**Problem.** Nine limits could turn a booking away, each added for one failure ([containment](containment.md), [shares](shares.md), [starvation](starvation.md)).
Together they refused work when nothing was overloaded. A stall of 250 to 400 ms failed 1.3% of a run, for three reasons. A client's line refused after 200 ms, or at once
if it had stood for 50. A full service was a final answer. And one acceptor's "busy" narrowed the window for all of them, while the booking went back to the same one.
[overload.md](../docs/concepts/overload.md) describes what replaced them.

## The signal

The old limit compared each round with the one before, and halved if answers were an eighth later. Any spike halved it, and it did not mind a long wait that was steady,
which is why a throttle and two rules about congested links had been added beside it. The new one asks a single question: did any answer come within 250 ms of the time that one takes
with no queue? CoDel allows 5 ms. We cannot, since with 400 service processes on one machine the throughput rises with the wait, as batches grow.

**The price** is that under lasting overload the bookings that commit wait longer, and hold their locks longer. A modelled service that is offered five times what it can do
was drained to under 50 ms, and now to under 275 ms.

## What we tried

The simulator gave processes a fraction of a core, and offered 2,000 transactions a second for 8 s with no lock conflicts. Each case ran with four seeds and one client, and four seeds and four
clients. The table has the longest wait for a lock or a call, in seconds; "over" is the number of the eight runs that passed P4's five. The second and fourth cases offer about nine times what can be done, from one moment to the next.

| | acceptors at 1/150 | acceptors at 1/220 | all at 1/100 | all at 1/200 | saved first, 1/150 |
| --- | --: | --: | --: | --: | --: |
| the nine limits | 2.4 | 4.7 | 1.4 | 4.6 | 2.2 |
| one limit, which doubles with each prompt round | 2.8 | 2 over | 3.8 | 5 over | 3.5 |
| the same, with the coordinator's wait counted twice | 3.1 | 2 over | 2.1 | 5 over | 1 over |
| the rise follows the round's mean wait, and not one answer's | 2.9 | 5 over | 2.8 | 1 over | 1 over |
| and a link counts as congested at 150 ms, not 250 | 3.3 | 1 over | 3.3 | 1 over | 2.4 |
| the same, with a floor of 16 and not 32 | 3.7 | 3 over | 2.8 | 3 over | 1 over |
| a floor of 32, and the rise is spread over time | 2.3 | 2 over | 2.2 | 1 over | 1 over |
| **and the client blames a service only beyond 64 round trips, not 16** | 2.3 | 1 over | 1.5 | 4.6 | 2.9 |
| the same, with 8 in flight on a congested link | 3.1 | 1 over | 1.9 | 1 over | 2.9 |

The chosen row committed about as many as the old limits: 4,259 against 4,281, 1,770 against 1,673, 7,840 against 8,131, 2,264 against 1,994 and 3,674 against 2,992.
With the participants at 1/300 it committed 2,959 against 3,442. At a 300th of a core for the acceptors, both designs pass five seconds in three runs of four.

**Wrong guesses.**

- *That only requests made since the last change should be timed,* as before. While a queue builds, the first of those is answered seconds later. Only a cut now discards earlier requests.
- *That silence should close the gate.* We let nothing in above the floor, but for a probe every 20 ms, once no answer had been prompt for 250 ms. It was no better in any case, and was dropped.
- *That the quickest answer would hide a stuck service.* A client and a coordinator at first timed whole transactions. In `TestAHostilePeerStopsNoOtherTransaction`, two
  time-outs with no commit between them cut the window to 32, transactions for the stuck service filled that, and 22 others were refused. So a coordinator times only its majority, and a client leaves out time-outs and any wait
  that its link cannot explain. To use the link's round trip alone, three times over, reacted too late: 4.1 s and 3.6 s in the first and third cases.
- *That a limit may return to rest as soon as the queue has drained.* It went from 108 to 1,024 in 90 ms, the next burst filled the queue again, and the wait swung between 0.3 and 3 s.

## Refused

A booking that comes back may now go to another acceptor, or wait and go again. The argument in [refusals.md](refusals.md) is unchanged, since a further copy is sent in the refusable form only when all
earlier ones have come back. Bookings now spend longer at the client, so one whose context ends there is refused. It used to be *unknown*, although nothing had been sent.

## What real processes added

The first version (`c6805bc`) passed the simulator and still had four faults.

| fault | how it showed | repair |
| --- | --- | --- |
| One starved acceptor held up a client's whole line. | 6,799 of 16,000 were refused in the simulator, and 4,779 with the old limits. | A congested minority is passed over, and 12 are refused (`a67bb69`). To pass over any congested acceptor spread a general overload, and broke P4 in 5 runs of 16. |
| A second's worth of waiting work flooded in when a link cleared. | Three runs of `peak` on eight busy cores took up to 10 s to settle, where the old limits took 3.3 s. | Congestion lowers the limit, and a late refusal is not sent round again (`a2b2d03`). |
| Erratic disks brought the limits down to 32. | The audit was refused at 200 a second, and the simulator refused 368 of 4,000. | Late answers alone cut no lower than 128 (`318caec`). |
| Clients that start together send 4,096 each before any answer. | See below. | A new client starts at 128. |

The last was found with twelve runs of `peak` at once on 32 cores, where `318caec` broke P4 in two runs of six and the old limits in none, though they came within 30 ms.
We then ran three clusters on each eight cores of a machine that had other work too, for 8 s. Each row is nine runs, and the rows of one trial ran side by side.

| trial | | runs that broke P4 | slowest transaction, s | median commits |
| --- | --- | --: | --: | --: |
| 1 | the nine limits | 1 | 5.3 | 10,782 |
| 1 | `318caec` | 2 | 5.2 | 13,405 |
| 1 | and a congested link makes the client shed at once | 2 | 6.0 | 11,991 |
| 2 | the nine limits | 1 | 9.5 | 15,322 |
| 2 | **`318caec`, and a new client starts at 128** | 0 | 2.7 | 17,012 |
| 2 | both changes | 0 | 2.5 | 17,294 |

Shedding at once gained too little to be worth its refusals. A cluster that loses its CPU in mid-run gets no help from the small start, and is about as exposed as before.

## Catching up

The backlog of a long absence was closed as fast as the links allowed, oldest first, so the newest epochs waited in memory behind it. And what had been shelved stayed on disk beside its list.
Now the epochs in memory close first, the shelved ones follow at 20,000 transactions a second in each series, and each leaves the shelf once its list is durable. The first 262,144 are not paced, which covers a restart.
**The price** is that the group waits longer for its slack: by our arithmetic, three quarters as long as the absence at peak.

## Results

Single runs on a quiet machine of 32 cores, at 30,000 a second with 5% loss unless it says otherwise. None has the small first window.

| scenario | commit | result | target |
| --- | --- | --- | --- |
| `hiccups` | `a67bb69` | none failed, against 1.9% before | met |
| `hiccups`, 400 processes at 15,000 a second | `318caec` | 0.06% failed | **missed** |
| `pauses` | `a67bb69` | none failed | met |
| `machine-dies`, 54 s | `318caec` | 0.004% failed, all of them *unknown* | met |
| `rolling-restart` | `318caec` | none failed | met |
| `slow-participant` | `a67bb69` | 445 in doubt, and a p99 of 12.7 ms for bystanders, against about 12.5 ms before the fault | met |
| `overload` | `318caec` | 46,000 to 64,000 commits a second, against 42,000 to 50,000 before. The p99 was normal a second after the end | recovery met; the worst second is 72% of the best, so **missed** |
| an acceptor away for 72 s | `318caec` | none failed; memory rose by 16% and disk by 16% | met, but six minutes was not run |

Under `overload`, 17,500 transactions were in doubt at once, where the old limits had 3,800. That is the price of the 250 ms.

**Commits.** Options with figures and no commit were trials that were not committed.
