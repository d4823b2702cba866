# Saying why

**The problem.** The acceptors saw only what was submitted. In a trial as a new user, 446 of 446 bookings failed in a handler, and neither `status` nor any metric moved. The console gave 18 ms for a booking in steps that
took 2.06 s. `pending` showed nothing of a part that was decided and not applied. Only the client knows the first two, and only the service knows the third.

## How the knowledge reaches an operator

Only the last was built.

| option | why not |
| --- | --- |
| Metrics and traces in each application | The library would need a port or a dependency, and the operator would have to ask hundreds of processes. It is what users could do already. |
| The relay times the steps that it passes on | It sees no call over HTTP or gRPC, and no error of the function. It would have to keep something for each call. |
| Timings in the `Submit` | A try that fails first has none. It changes a format that earlier acceptors read, and the state machine would pay. |
| Each client keeps a history, which an acceptor fetches when asked | It costs nothing until then. But the client that crashed is the one of interest, one search wakes thousands of processes, and the metrics would still need reports. |
| **Clients and services send reports, which the link's shards keep** | Chosen. |

A `Commit` that succeeds at its first try sends none, since its coordinator has the votes' times and the client's wait. Other tries go eight to a report, in a turn that is taken anyway, or after half a second.
A client that refuses work for lack of room only counts that. A service reports only while it is in trouble.

An acceptor of `28b0bb78` hangs up on a tag that it does not know, and counts an unexpected message as misconduct. But clients and services of that release ignore a `Response` that they did not ask for.
So a new acceptor invites reports with one, and only then is sent any. No format's version changed.

A client is believed about time, and a coordinator about the outcome. Reports have a history of their own, so a client cannot push out the coordinator's. A metric names a service only if the acceptor knows it from a credential.

## What it costs

This is the share of the timing, the reports and both histories in the CPU profiles of all processes. Each is one run of 15 s with `--profile`, on three shared cores, with 50 services in two processes.
It leaves out the link's and the collector's work for the reports, which are about 120 bytes for each booking in steps.

| load | share of the CPU, % |
| --- | --: |
| `peak` at 3,000 a second | 0.25 |
| `peak-steps` at 2,000 a second | 0.95 |

## `status` and its exit status

An acceptor cannot know of a service that was issued after the founding and whose packets never arrive. Nor can it know whether a service that is down is meant to be. Failing whenever one is down would also break every script that
waits for a new cluster before it starts the services. So the operator names those that must be connected, and `status` without names exits as before.

## What it does not do

- A handler's further calls count in its own time. Dividing them would need times in the receipts, whose format earlier services read.
- At 30,000 a second a quick commit is still forgotten within seconds. Those that took 100 ms now have their own room, as failures do.
