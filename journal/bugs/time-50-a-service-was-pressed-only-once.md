# time-50. A late service was pressed for its vote only once

It was a miss against P4, which the fix of [check-40](check-40-slow-stores-stand-in-too-late.md) brought in. No outcome changed.

**How it showed.** In a test, one of three acceptors was away and a handler never returned. The first `Recover` failed, as it may until the handler has been evicted. The other service still had its locks a second after the vote deadline.

**Cause.** The coordinator repeated its inquiry only to the service's other replicas. With one replica, nothing more was asked until it began a higher ballot, six seconds after the transaction began.
The simulator missed it because its `Recover` never waits for an eviction.

**Fix.** The inquiry is repeated to the same replica too (`acceptor/press.go`). A participant drops it while its store is still working on the last.

**Test.** `TestAPressedServiceIsAskedAgainIfItsStoreCannotAnswer` (`internal/protocol`).

**Cost.** A pressed service's store may run `Recover` ten times a second for that part, until it has voted.

**Somebody else has tried to break it,** and found nothing. An inquiry is dropped only if the running job owes that acceptor the same answer, and whoever asks does so again if the job fails.
Nor did 600 random schedules with an acceptor away, late votes and a store that fails find anything.
