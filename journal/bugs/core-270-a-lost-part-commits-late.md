# core-270. A part that its store has lost can commit after its key was free

**Open.** It was first stated as [a limit](../a-mark-covers-commits.md#two-limits).

**How it shows.** A coordinator has a service's vote, and is paused or cut off. The store fails over and loses the part. A majority knows nothing of it, so the service is admitted and the key is free.
The coordinator returns, and the majority accepts its commit. The key can commit again before that, and for a second or two after the first client has been told. The service then stops and names the part.
One zone that is cut off, with a coordinator and an asynchronous primary in it, could be enough.

**Test.** `TestNoLostPartCommitsOnceItsKeyHasBeenFree` (`internal/protocol`) is expected to fail.

**Why it is no limit.** That the service is admitted is one, since nobody in reach can tell the loss from a plain crash. The late commit is not. The argument for it needs an old acceptor's disk beside the store that went back, which the guarantees exclude.
And in an even group the majority that admits the service is a wide quorum, so it could bar that commit with no store's help, whichever disk is old.

**What would fix it.** Neither has been built.

- Keys wait until every acceptor has shown its votes, or the epochs that were open at the start have closed. In an odd group that refuses keys after any restart for as long as an acceptor is away.
- An acceptor's list is also a promise to refuse every commit that rests on an earlier vote and is not listed. A proposal would have to say which process voted, in every ballot, so this needs new messages and a new log record.
