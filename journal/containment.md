# Containing slow services and overload

**Problem.** Before `7d284f6`, 100,000 bookings a second offered to a cluster that could do less ended with nothing
committed and P4 broken for 17,000 transactions. The queues were bounded, but at seconds. Once a queue passed 15 ms every
acceptor looked dead in turn, and each time every client resubmitted everything. A cold start at 30,000 a second could
tip it over too. And a service that took 2 s made every other hold its locks for 2 s.

## One limit, used twice

`limit.go` bounds what is in flight to each service, and through each coordinator. The usual rules (Vegas, gradient)
compare latency with the least ever seen, so they read a service that has gone from 1 ms to 50 ms, and is fine, as
saturated. Ours compares each round with the one before, after changing the limit: if more requests did not make
answers later, there is room. A stuck service gives no answers, so it never gets more than it began with.

The first version averaged every answer in a round, including those to requests made before the change. Against a
modelled service that could do a fifth of what it was offered, it never drained: the wait stayed at 277 ms. Timing only
the requests made since the change brought that under 50 ms.

## Slow services first

A service's expected time is its smoothed latency or the time since its last answer, whichever is longer, so a stall
shows within 15 ms and not when the first late vote comes. Those expected to take four times as long as the rest are
asked first. The rule is relative on purpose: when everything is slow, everything is asked at once.

This is what lets the limit be generous. With refusal alone it would have to be small enough to bound everybody else's
locks, and a 50 ms service would lose bookings until it had grown. The comparison is in `journal/comparisons.md`.

## Shedding at the client

A refusal costs an acceptor a packet, a hash and a reply, so ten times the peak cannot be refused there. A client
narrows its window by one for each "busy" and widens it by an eighth for each outcome. What does not fit waits in line
for up to 200 ms, so that a stall costs time and not bookings; but once the line has stood for 50 ms, newcomers are
refused at once. A transaction fails over at most once in 100 ms.

To check that none of this turns a stall into a storm, we paused processes at peak. Pausing all acceptors for 10 ms and
25 ms gave that second a p99 of 14 and 33 ms, against 9 to 12 without, and nothing failed.

## When the client is what is overloaded

At 460,000 bookings a second on separate machines, one of sixteen client processes ran out of CPU and committed almost nothing
from then on. 828 transactions that were decided within a second went untold for up to 8 s, which breaks P4. We suspected Go's
scheduler, and it was half the cause. A turn ran every call that was waiting, but read one batch of packets. With thousands of goroutines
ahead of it the loop got a few turns a second, and so never reached the outcomes in its socket.

We reproduced it with one client on one thread, offered 110,000 a second for 11 s. One run each, on a busy machine:

| | P4 violations | longest wait for an answer | commits |
| --- | --: | --: | --- |
| as it was | 9,326 | 10.4 s | none in most seconds |
| each call earns the turn a packet | 4,891 | 7.2 s | none in half of them |
| and beyond 20,480 submissions a caller is refused without waiting for a turn | 0 | 4.3 s | 150 to 19,000 a second |
| beyond 8,192 (**kept**) | 0 | 2.9 s | 16,000 to 36,000 a second |

The price is that one client can no longer be handed more than 8,192 transactions at once. And a process can still bury its own loop,
with goroutines that have nothing to do with us.

## A handler that hangs with its locks

Four of 48 drawn scenarios broke P4 in one way. A slow service's handler, which in the lab pays no heed to its context, slept on
with its locks for seconds after the abort. A hundred earlier draws had never made one slow enough, or asked it late enough.

| option | |
| --- | --- |
| Have the lab's handler heed its context | Real ones will not always. |
| Run each handler on a goroutine that `Prepare` can abandon | That is the goroutine for each job that [cost the most CPU](wake-ups.md). |
| Have the store watch every context | Asking for `Done` is what relieves a worker, so the same. |
| Call `Abort` beside the running `Prepare` | It breaks a contract that other people's stores rely on. |
| **An optional `Evict`**, 100 ms after the context ends | It costs a map entry for each prepare, and nothing else until a handler hangs. |

Only the last was built.

**Commits.** The design is in `7d284f6`. Refusals alone are in `92a0483`, the bound at the client in `65e1551`, and `Evict` in `9356460`. The alternatives to `Evict` were only argued.
