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

## The rules in full

A client's *window* is the number of transactions that it may have in flight, and the rest wait in *line*. Tries of `Run` wait in the same way at a *gate*, before their first call.

Each limit bounds the work that is in flight at one place. It moves up and down with the time that answers take there.

| where | what is limited | what is timed | usual limit |
| --- | --- | --- | --: |
| a client's window | transactions that are sent and not answered | the wait for an outcome, unless a slow service explains it | 4,096 |
| a client's gate | tries of `Run`, from the first call to the outcome | a whole try, or the median try if that is longer | 1,024 |
| a service, at each client | steps that are sent and not answered | the wait for a step | 512 |
| a coordinator | transactions that are admitted and not decided | the wait for a majority of the acceptors | 1,024 |
| a service, at each coordinator | requests for a vote | the wait for a vote of *prepared* | 512 |
| [the services of one credential](saturated-hosts.md), at each coordinator | the same | the same | 1,024 |

An answer is *late* if it took more than 250 ms plus one and a half times what it takes with no queue. Otherwise it is *prompt*.

- While any answers are prompt, a limit that is in use rises. At its fastest it doubles in about a fifth of a second. A new client's window starts at 128.
- When all answers have been late for 100 ms, the limit is cut to what would have been answered in time, but not below 128. Time-outs can take it down to 32.
- If answers are late even then, the cause is not one of Keelwright's queues. That time becomes the new normal, so a slow but healthy service gets all that it is offered.
  Its limit has to rise first, by about 60% in the time of two answers. A service that suddenly takes 2 s needs half a minute to reach 1,800 a second.
- A congested network shows before any answer is late. While messages have been queueing for 150 ms on the link that the work would use, only 32 are let in,
  and the limit falls as the others finish. If only a minority of the acceptors have such links, a client sends to the others.

The 250 ms is generous on purpose. A busy machine gets more done as its batches grow, so it may need a steady queue of 200 ms to carry its load.
Under [lasting overload](#lasting-overload) a client allows only a third of the 250 ms.

A step that finds no room at its service for 250 ms fails as *busy*. The first step of a try holds no locks yet, so it waits for a second.

**Shares.** When a limit is full, a credential that has less than an equal share of it is still let in. So one that floods cannot shut out another.

### "No room" sends a transaction back to wait

A coordinator that is full asks no service. It sends the transaction back to the client, and says how long it has been full.

1. If that answer came promptly, the client tries one other acceptor.
2. If that one is full too, the client stops its window from growing, and the transaction pauses. The pause lasts for as long as the coordinator has been full, between 100 ms and a second,
   or for half of the time that the transaction has left, if that is less. Then it is sent again.

A transaction that waits for a full service waits outside the window, and holds back no other.

The caller is told *refused*, as *busy*, in these cases:

- the transaction has waited for as long as it may;
- its coordinator or service has been full for longer than that;
- the overload is a lasting one, and the line already has a quarter of a window in it, and at least 128.

*Refused* still means that no service was asked and none will be. The client counts the copies that it sends, and refuses only when every one has come back.

### Lasting overload

Overload counts as lasting once a transaction has spent a whole second in line, or the client holds three quarters of the 8,192 transactions that it can. It ends a second after the line was last long. Meanwhile:

- A transaction that joins the line waits for only 200 ms, and is never sent after its time has run out.
- `Commit` refuses the rest before it makes a transaction, so a refusal costs the client very little. It then returns a zero id, and no `Trace` function is called.

### Work that has begun is never shed

Votes, decisions and recoveries do not pass through the limits. Three kinds of transaction get special treatment too.

- **One that has lost its coordinator** may hold locks. It goes straight to the next coordinator, and is not held to a limit that has been cut.
- **One that has made its steps** holds locks. It is not held to such a limit either, and it skips the client's line.
- **One that was saved with `MarshalBinary`** cannot be refused, since a copy may be submitted from elsewhere. It waits in line, where the newest goes first once the oldest has waited a second.
  After two seconds, up to 512 of them are sent although the window is full.

A coordinator takes at least four times its usual limit of the first two kinds. Beyond that it aborts them as *busy*, and `Commit` tries again.

### Hot rows

Work that holds a row must not queue for 250 ms. So once a service has reported a conflict, a client's tries that go there take turns, until a second passes with none. All tries of `Run` count as going to one service.
The number at once falls while more than 3% of first tries meet a conflict, if need be to one. If most commits take under 10 ms, it takes 25%, so one stuck row holds up no other work.
A store that sheds its own hot keys with `ErrContended`, as the embedded one does, suspends the client's turns for a second.

A try waits for its turn for up to two seconds. Once 64 are waiting, and the first has waited 100 ms, newcomers are refused at once as *busy*. Each client sees only its own conflicts, so use one for a process.

### Restarts, stores and slow services

- A transaction that its coordinator has no room for goes to another member that has not refused of late.
- An acceptor that restarts among 48 service processes or more takes no new transactions until they have reconnected and the earlier ones are settled, for at most 8 s. After a blackout, new work is refused as *no quorum* until then.
- Each replica of a service also limits the work that it has open for steps, joined calls and keys, for all its clients together. It allows 1,024 tries, and as many more as it finishes in about a second. It allows far fewer once many keep running out of time.
- Each process also gives its store no more parts than it can finish in about two seconds. The rest wait in the process, with no lock there, and are aborted as *busy* after 750 ms, or after 3 s if the store has stalled.
- A client has at most 8 MiB of payloads in flight to a group. `Begin` refuses as *busy* once a saved transaction has waited a second, and just after an overload a full window is enough for that.
- The service that has reserved a key waits for a slow one too, for at most 2.2 s.
- While four or more of a client's functions have run for over 250 ms, its work that meets a conflict spreads its tries over as much as ten seconds, and ends them a second before its context does. Such conflicts make nobody take turns.
- A service whose store has just failed is asked first. Work is let in again about 100 ms after the database answers.
- A database that hangs is taken for slow, until it has missed a vote deadline. Steps and joined calls stop waiting for it after about 1.5 s. While an odd group's acceptor is away, the few transactions that were under way as the database failed [keep their locks](../docs/concepts/guarantees.md#when-it-waits). They do not count against the limits of other work.
- Work that keeps failing while most commits wants a row whose holder is stuck, so it makes nobody take turns.

### Pacing

- **Recoveries are paced** while the acceptors answer each other slowly, and new transactions then give way to them.
- **Catching up is paced.** After an acceptor's long absence, the backlog is closed half as fast again as new transactions arrive, and at least at 60,000 a second.

Every limit is a [`flow.Limit`](../internal/protocol/flow/limit.go). The [window](../internal/protocol/client/window.go) and the [gate](../internal/steps/gate.go) each keep their waiting work in a
[`flow.Line`](../internal/protocol/flow/line.go), and a coordinator's rules are in [`admission.go`](../internal/protocol/acceptor/admission.go).
