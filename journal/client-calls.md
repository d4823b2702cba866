# What a client's call costs

**Problem.** In `harborline` at `3970b333` the clients took 160 µs, 26 allocations and 6.3 system calls a booking. A flat model of a client took 43 µs.
By `perf`, 64 of the 160 were the kernel's, 50 were Go's scheduler, allocator and collector, and 13 were the lab's. The protocol and the SDK took only 17.
So the cost is in waking threads: one for an arrival, one for the goroutine that is handed the booking, and up to three for the callers that a turn answers.

## Each change by itself

These are one client at `harborline`'s 3,750 bookings a second for each, with 5% loss, `cluster.procs = 32`, and 16 services in two processes. All shared three cores of a busy machine, so no acceptor coalesced.
The machine's speed drifted by a quarter, so each run's figure is scaled by the CPU of its services, which did not change. Each row adds to the one before, and they ran in turn, three times.

| change | whose gain | client's CPU a booking, µs | its context switches |
| --- | --- | --: | --: |
| none | | 137 to 140 | 2.8 to 3.4 |
| calls and requests are reused, and an id is searched for in one buffer | the product's | 134 to 136 | 3.0 |
| callers are woken at the end of a turn | the product's | 132 to 135 | 2.7 to 2.8 |
| the goroutine that an arrival wakes makes the booking, and bookings share deadlines | the lab's | 117 to 119 | 2.4 to 2.5 |
| `Go` in place of `Commit` | the product's | 109 to 112 | 2.1 to 2.2 |

A booking through `Commit` now makes 10 allocations. Five are the lab's or its trace's, two copy the operations, and three are the link's and the codec's.
In steps, at 1,500 a second, waking at the end of a turn and some fewer allocations took the client from 370–385 µs to 345–365, scaled likewise, and from 6.2–6.5 switches to 5.4–5.6.

At the services, `perf` gave the lab's maps, recorder and faulty network about 24 µs a booking before, and 22 after they were made to touch fewer cache lines. That was one run of each, and may be noise.

One comparison at full size, on 32 cores, says nothing: the host took 22 to 58% of the CPU during each run of the new code.

**What is left** is waking threads. Of 142 µs under `perf`, Go's scheduler took 44, the turns 43, of which sending was 16, and waking callers 7.
A goroutine that is made ready wakes an idle thread, even if its own is about to be free, so a turn that answers anybody costs a second wake-up. That is so of a batch of callbacks too.
The model has one thread, and takes up arrivals only once in each beat. A library that runs on its callers' goroutines cannot do either.

## `Go` is `Commit`, cut in two

`Go` sends the first try and returns. When that try's wait would end, for whatever reason, the rest of `Commit` runs, with the same retry loop, and hands its result to the callback.
So there is no second set of rules for deadlines, refusals or retries. If the first try cannot be sent at once, a goroutine does the whole: with a key for a shard, in a pause, while tries queue for hot rows, or with no acceptor serving.
With an idempotency key it is `Exec` on a goroutine, since the key is reserved by a call that waits.

| option | why not |
| --- | --- |
| `Commit` calls `Go` and waits for the callback | The result would pass through two goroutines, and the blocking call is the one that most programs use. |
| a callback runs in the turn, as in the first sketch | One that blocks stops the client, and one that calls `Commit` never returns. |
| it runs after the turn, on the goroutine that took it | That would spare the last wake-up. But callers take most turns, so `Go` would run other calls' callbacks under its caller's locks. |
| one goroutine for all callbacks, replaced when it blocks | If every callback blocks, as on a database, they start one at a time. Giving each late one a goroutine has no such limit. |
| a heap of all deadlines, with one timer | A context with a deadline has a timer already, and one without can still be cancelled. `context.AfterFunc` covers both, with no timer or goroutine of ours. |
| a panic in a callback is recovered | Nobody is left to tell, and the program would go on without having handled an outcome. |

## An id still takes four tries

Two bits of an id say whether the transaction has results, and whether it spans shards. Both are bits of the hash that every acceptor checks, so a client draws nonces until they are right.
To set them instead would take one try, but an acceptor of `3970b333` would refuse three such ids in four, and could not recover them after a rollback. That is too much for the 2 µs of hashing that it would save.
The tries now share one buffer and one read of random bytes, and allocate nothing. With large payloads the hashing matters more, and a later format of ids should keep the two bits outside the hash.

## A coordinator's death

With 60 service processes on three cores, a client suspected a dead coordinator 24 to 30 ms after its death. Of that, about 8 ms pass before the first ping, since a crowded client's submissions ask for no acknowledgement.
If the coordinator had answered late within the last two seconds, it took 70 to 90 ms. The transactions that had piled up then took 40 to 100 ms more, on a machine with no CPU to spare.
At 30,000 a second, a worst second's p99 of 50 ms allows about 55 ms for both.

For a moment the clients then spread over the other members, which have had too little work to coalesce. `5a056838` keeps them together. The worst seconds of two runs were 160 and 130 ms without it, and 118 and 149 with it, so it was left out.
Until the successor holds its prepares, each wakes a service whichever acceptor sends it, and once it holds them the clients gather anyway. A successor that began with its predecessor's hold was not tried.

## Wrong guesses

- We expected allocations to matter. More than halving them saved 3%.
- We expected `Go` to save the 80 µs that it saved in the first sketch. That ran callbacks in the turn, and its gain included the lab's hand-over and timers, which `Commit` is now spared too.
- We expected the lab's 27 µs at the services to be its locks and maps. Most of it is the first touch of cold memory, wherever that falls.
