# What a client's call costs

**Problem.** In `harborline` at `3970b333` the clients took 160 µs, 26 allocations and 6.3 system calls a booking. A flat model of a client took 43 µs.
By `perf`, 64 of the 160 were the kernel's, 50 were Go's scheduler, allocator and collector, and 13 were the lab's. The protocol and the SDK took only 17.
So the cost is in waking threads: one for an arrival, one for the goroutine that is handed the booking, and up to three for the callers that a turn answers.

## `Go` is `Commit`, cut in two

`Go` sends the first try and returns. When that try's wait would end, for whatever reason, the rest of `Commit` runs, with the same retry loop, and hands its result to the callback.
So there is no second set of rules for deadlines, refusals or retries. If the first try cannot be sent at once, a goroutine does the whole: with a key for a shard, in a pause, while tries queue for hot rows, or with no acceptor serving.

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
