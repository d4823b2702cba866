# user-25011. A read-only database was reported as a lost majority of acceptors

**Fixed.** It was found by the search that followed the guides as a user would, at `aeb32630`.

**How it showed.** Callers were told that the service could not reach a majority, while `status` showed it connected to all three acceptors.

**Cause.** Any check that was not complete was put down to the acceptors, although this one waited for the store.

**Fix.** A review fails on a read-only server. While reviews fail, the refusal gives the store's own error.

**Tests.** `TestACheckThatWaitsForAFailingStoreDoesNotBlameTheAcceptors`.

**Cost.** None.
