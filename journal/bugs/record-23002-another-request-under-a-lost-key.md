# record-23002. Another request under a lost key was told that it had committed

**Fixed.** The recorded runs at `aeb32630` found it.

**How it showed.** A request with other payloads got `Repeated` and the first one's id, and after `RepairKeyed` its results too.

**Cause.** Neither a copy of a key nor a stated key had the request's digest, and the list's was not read.

**Fix.** A listed key has its digest, so another request gets `ErrKeyReused`. Where there is none to compare, a request that has one gets *unknown*, with no id and no results.

**Test.** `TestNoKeyIsFreeUntilTheListHasEveryLostOne` and `TestAStatedKeyGivesNoResultsToAnotherRequest` (`verify/e2e/restore`).

**Cost.** A true retry gets *unknown* in those cases too.
