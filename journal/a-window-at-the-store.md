# A window at the store

**Problem.** A coordinator's limit on a service ends at the vote, and coordinators share no limits. So nothing bounded what a store still owed. In the simulator, a process whose calls take 5 ms each
committed 10 transactions in 8 s and fell 37 s behind ([open-26](bugs/open-26-more-is-admitted-than-can-be-finished.md)).

**The rule.** The participant keeps a new prepare in a line, with no local lock, while either of two allowances is used up ([`window.go`](../internal/protocol/participant/window.go)).

| what counts | allowance | at first |
| --- | --- | --: |
| Prepares that no later call has overtaken | what the store prepares in 250 ms | 96 |
| Parts whose outcomes are being applied, or are expected within a second | what it applies in 2 s | 544 |

A prepare that has been overtaken is in no queue, so slow handlers do not count. Neither do they after 100 ms of silence from a store with hardly any outcomes to apply. They count again while outcomes queue.
A prepare gets *busy* after 750 ms in which the store worked through a queue, or 3 s in all, so a stall costs only time. That vote lowers the coordinator's limit, where the excess is refused and shared out by credential.
Work in steps holds locks already, so it passes the line. Instead, a client with over an equal share of an overloaded store may open no more.

To the protocol, a prepare in line is a delayed message, and the vote is one that a full participant could always cast. So the model and the formats are unchanged.

## Options

| option | result |
| --- | --- |
| One window, from prepare to finish, that follows the time of a sync | A rough version kept the five seconds in the simulator. But a SQL store's `Sync` returns at once, and a slow disk is no queue. Dropped on reading. |
| Any sync overtakes the prepares before it | With an immediate `Sync`, a part was held for 5.2 s. Without that it was 0.6. |
| A sync as a probe, after 20 ms of silence | With handlers of 50 ms the whole first burst got in, and a part was held for 8.0 s. |
| The same after 100 ms | On a disk with syncs of 400 ms, 109 of 300 two-second handlers missed their deadline. Silence alone is now enough. |
| An allowance that decays whenever the store has any call | A trickle shrank it to about 40: [core-4102](bugs/core-4102-a-trickle-shrank-the-window.md). |

## Results

In the simulator, one process with 24 services does one call at a time, and is offered 1,000 transactions a second for 12 s. Each row is one seed.

| a call, ms | groups | committed | longest backlog, s | longest lock or wait, s |
| --: | --: | --: | --: | --: |
| 1 | 1 | 3,697 | 0.7 | 2.7 |
| 1 | 4 | 3,792 | 0.7 | 2.7 |
| 5 | 1 | 773 | 1.4 | 3.7 |
| 5 | 4 | 732 | 1.7 | 3.8 |
| 10 | 1 | 224 | 2.3 | 3.8 |
| 20 | 1 | 40 | 3.5 | 4.6 |

**The price.** Under overload, some transactions are aborted as *busy* where others are refused: a tenth of the excess in the third row. A sudden burst of slow handlers waits up to about 200 ms.
If over 544 parts wait for outcomes at a store that has yet to prove quick, the next wait for up to a second for each 544.
