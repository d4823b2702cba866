# core-44. A service can hold up a lookup of a transaction that it has no part in

**Fixed** by [waiting for the first service](../silence-is-not-an-abort.md), after which no stranger need be asked. The test passes. What follows is the history before that.

**How it showed.** Every disk was whole, and a majority had restarted. A client looked up a presumed abort whose first service was down. A service with no part in it said that it had applied one, and the lookup got no answer.
That breaks the promise that a credential harms only its own transactions (C2). It ends when a service that holds a part asks, the first service returns, or the liar is revoked. The acceptors' logs name the liar, and no lock waits for it.

**Cause.** The fix of [core-26](core-26-a-witness-in-reach-is-not-heard.md) asks every service, since an id names only the first. A store drops the roster when it applies a part, so a true witness cannot prove that it had one.

**Test.** `TestAServiceCannotHoldUpALookupOfAnothersTransaction` (`internal/protocol`), which is expected to fail.

**Why that fix stays.** To the acceptors this history looks the same as that of `TestALookupHearsOfACommitFromAServiceThatIsNotTheFirst`, in which *aborted* is a wrong answer. A wait is the lesser harm.

**Not built.** Have every store keep the roster with its record of a commit, and take a testimony only with a roster that names its sender. That changes the contract and format of each store, those that users keep behind the agent too.
A true witness whose record is older would then not be believed, which turns this wait into a wrong answer. There was no time to build that, with a way across for old records, and to check it.
