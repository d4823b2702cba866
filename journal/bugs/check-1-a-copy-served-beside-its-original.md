# check-1. A copy of a store that is served beside its original takes half of the service's work

**Open.**

**How it showed.** In the audit's `copied-store`, a second process served a copy of an embedded store for half a minute. The real store lacked 2,650 commits, 1,303 keys committed twice, and `ReadYourWrites` confirmed parts that it had not applied. No outcome changed, and nothing was logged. A restored backup or a staging clone that is started with the real profile would do this.

**Cause.** [A store's identity](part-1-two-stores-under-one-name.md) is kept with its data, so a copy has the same one, and the acceptors take it for a replica.

**Left to try.** An embedded store has only one process, so it could take a new identity, which succeeds the old one, each time that it is opened. That alone would let a fresh copy stop its original, so the acceptors must also prefer the store that is connected. Replicas on a database could each write a random number there, and have to read each other's before both are served. One way needs nothing new of a store: a true replica's floors are never below those that its service has settled, and `Confirm` can probe them. A newcomer whose floors are lower, while another replica is alive, is a copy. That would miss a copy that is only seconds old. None of these has been tried.

**Test.** `TestACopyOfAStoreIsNotServedBesideItsOriginal` (`verify/audit`), which is marked as expected to fail.
