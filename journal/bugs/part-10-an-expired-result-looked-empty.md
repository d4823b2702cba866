# part-10. `Await` returned nil, and no value, for a result that had expired

**Partly open.**

**How it showed.** By reading, and then in a test. A lookup can outlast the retention, as while an acceptor or another service is away, but the results do not. `Values[service]` was then nil, which reads as an empty result. `Exec` gives `ErrExpired` in the same case.

**Cause.** Neither an id nor the service said whether the transaction ever had results.

**Fix.** The client draws nonces until the last bit of the id's hash says whether every service keeps a result. If so, `Await` reports a missing one with an `UnappliedError` that matches `ErrExpired`. The acceptors and the stores are unchanged.

**What is left.** If `Exec` has a key in a service that has no operation, not every service keeps a result, and `Await` is still silent about one that has expired. To close that, the key's service could keep an empty result too.

**Test.** `TestAwaitDoesNotTakeAnExpiredResultForAnEmptyOne` (`keelwrighttest`), whose last case is expected to fail.

**Cost.** Making an id hashes the payloads twice on average; `Commit` did so once. Not measured. In an id from an earlier build the bit is random, so `Await` may report `ErrExpired` for a transaction that had no results.
