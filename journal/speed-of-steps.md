# Where a step's time goes

**Problem.** `peak-steps` should have a p99 at most four times that of `peak`. At ce213d1 it had 220, 188 and 180 ms against 17.7, 12.9 and 13.7, on a shared machine.
Its p99 is that of a booking with eight steps and then a commit, so a step may take little more than 3 ms.

Unless it says otherwise, each figure here is from one run of 3 s at 30,000 a second with 5% loss, on a 32-core virtual machine that ran nothing else.
The builds had timestamps added at each stage, for one step in 32. No run failed a booking or broke a promise.

## The stages

These are means in ms, at ea3cd28. The first run was made while the machine's host was taking CPU from it.

| stage | first run | second run | at half the rate |
| --- | --: | --: | --: |
| waiting for the client's turn | 0.4 | 0.3 | 0.2 |
| client to acceptor | 0.9 | 0.5 | 0.3 |
| acceptor to service | 2.8 | 1.2 | 0.8 |
| in the service | 1.3 | 0.7 | 0.3 |
| service to acceptor | 1.0 | 0.5 | 0.3 |
| acceptor to client | 0.9 | 0.5 | 0.4 |
| waking the caller | 0.2 | 0.2 | 0.1 |
| **a step** | 7.7 | 3.8 | 2.5 |
| the commit | 17.7 | 8.8 | 6.3 |
| **a booking's p99** | 108 | 54 | 37 |
| the p99 of `peak`, just before | 17.7 | 12.5 | |

The last column had no moderation, and sent replies before the sync; see below.

No stage stands out by much, and no function does in the profiles. The machine uses 23 of its cores, and at half the rate it still uses 19: whatever is
not spent on messages is spent on waking threads for smaller batches.

The figure of 12 to 15 times probably came largely from [moderation](moderation.md), which had a service read its socket at intervals of up to 12 ms when its machine
looked busy. A booking in steps paid that up to nine times. [Gathering](gathering.md) has replaced it, and at first held no step.

## Calling services directly

In 3bc0de7 each service listens, and a client keeps a session to each service's process. That halves a step's hops.

| | a step, ms | the commit, ms | p99, ms | CPU a booking, µs |
| --- | --- | --- | --- | --- |
| through an acceptor | 5.6, 4.3 | 12.8, 9.6 | 84, 60 | 765, 783 |
| directly | 3.7, 2.9 | 14.8, 11.7 | 72, 57 | 799, 830 |

A step is a third quicker, but the commit loses much of that. The acceptors were merging eight clients' steps into one packet for each service, and without that
the services wake more often. It is quicker where CPU is spare: 10.8 ms against 13.6 at 1,000 a second, in one pair of runs on a shared machine.

We kept the relay. The direct way needs an open port at every service, a server's certificate, a way to learn addresses, and the acceptors' defences against
floods in every service's process. With 400 service processes each client would also keep 400 sessions.

## What else we tried

All of these had no moderation, and all but the first three also sent replies before the sync.

| option | p99, ms |
| --- | --- |
| nothing else | 84, 60 |
| a service syncs on a second goroutine, and runs steps meanwhile | 85, 72 |
| a service sends its replies before it syncs | 70, 74 |
| a service reads its socket every 1.5 ms | 84, 70 |
| clients take a turn every 600 µs in place of 150 | 86, 59 |
| spare copies get packets of their own on the links to services | 103, 67 |
| each client keeps to one relay | 73 |
| each service has one relay | 82 |
| a request is repeated after 50 ms in place of 12 | 64 |
| *no packet loss* | 68 |
| *no skew among the services* | 69 |
| *`GOMAXPROCS=4`* | 63 |
| *`GOMAXPROCS=2`* | 52 |

The first run of each pair was made while the host was the busier. The rows in italics are not options, and only show where the time is.

## Where it stands: about five times

At 20ac1a7, on another machine of the same kind, in the order that they ran:

| `peak` p99, ms | `peak-steps` p99, ms | ratio | |
| --: | --: | --: | --- |
| 13.6 | 71.6 | 5.3 | |
| 17.3 | 161.5 | 9.3 | the host was taking CPU |
| 14.1 | 78.1 | 5.5 | |
| 14.0 | 71.5 | 5.1 | |

So the target is still missed. Between those runs we tried six more changes in 16 combinations, with each change on in half of them.

| change | median p99 with it, ms | without, ms |
| --- | --: | --: |
| an acceptor never gives its state machine a thread of its own | 70 | 89 |
| an acceptor has no sending threads | 85 | 79 |
| a service sends its replies before it syncs | 83 | 76 |
| a client wakes all its callers at the end of a turn | 84 | 75 |
| a client waits for its alarm, and does not nap | 79 | 83 |
| each client keeps to one relay | 85 | 77 |

Only the first stands out from the noise. A second thread adds two hand-overs to each of a step's two passes through the acceptor. We left it, since that thread is
what lets a group go beyond this rate, and we did not measure a higher threshold for it.

We also tried dividing the acceptors' roles, once or twice each. One relay for all gave 81 and 85 ms. One coordinator gave 68 ms with one other acceptor as the relay, 64 with
the other two, and 154 when it relayed too. So while a group is gathering, and has a sole coordinator, clients relay through its other members.
That takes 48 peers or more, so `peak-steps` does not meet it, and we have not measured steps with 400 service processes.

## Later: steps at the service

These are from pairs of runs made [at the same time on the same cores](a-cold-service.md#how-each-change-was-measured), on a machine that had other work.

| change | disk | p50 without, ms | p50 with, ms | services' CPU |
| --- | --- | --: | --: | --: |
| replies leave before the sync behind them (`9ab750f6`) | modelled, 0.2 ms | 12.8 | 12.7 | 0% |
| | real | 15.5 | 15.0 | +1% |
| | modelled, 1 ms | 15.4 | 14.5 | −1% |
| also, the sync runs on a second thread while there are steps | real | 13.0 | 12.5 | +25% |
| | modelled, 1 ms | 16.4 | 14.8 | +26% |

We kept the first. These had four service processes. With a process for each service, a step costs it a wake-up of about 150 µs, since steps were never coalesced.
They now wait for a third of the interval, and at most 4 ms (`d607a2f0`). These pairs had 60 service processes, on cores that were badly overloaded:

| bookings a second | p50 without, ms | p50 with, ms | failed without | failed with | services' CPU |
| --: | --: | --: | --: | --: | --: |
| 1,500 | 160 | 147 | 0 | 0 | −5% |
| 2,500 | 450 | 288 | 0 | 0 | −13% |
| 4,000 | 592 | 418 | 34% | 41% | −13% |

It has not been measured on a quiet machine, or at a load at which coalescing has only just begun. There it can add up to a third of the interval to each step.

## Wrong guesses

- We expected loss to matter, with up to 32 hops in a booking. With none the p99 was the same.
- We blamed the busiest service, and then the store's sync. Removing the skew changed nothing, and steps took as long to reach a service that was not waiting for its disk.
- With two threads for each process in place of 32, a booking took 620 µs of CPU in place of 780. So about a fifth goes to Go's scheduler, and to threads that
  each of 27 processes starts as though it had the machine to itself. The lab sets nothing that a user would not, so the figures keep that cost.

**Commits.** `3bc0de7` has the direct way, and `bdedebb` goes back to the relay. Options with figures and no commit were trials that were not committed.
