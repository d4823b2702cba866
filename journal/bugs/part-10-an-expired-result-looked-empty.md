# part-10. `Await` returned nil, and no value, for a result that had expired

**How it showed.** By reading, and then in a test. A lookup can outlast the retention, as while an acceptor or another service is away, but the results do not. `Values[service]` was then nil, which reads as an empty result. `Exec` gives `ErrExpired` in the same case.

**Cause.** Neither an id nor the service said whether the transaction ever had results.

**Fix.** The client draws nonces until the last bit of the id's hash says whether the transaction has results. If so, every service keeps one: a service that has only `Exec`'s key keeps an empty one. `Await` reports a missing one with an `UnappliedError` that matches `ErrExpired`.

**Test.** `TestAwaitDoesNotTakeAnExpiredResultForAnEmptyOne` (`keelwrighttest`).

**Cost.** Making an id hashes the payloads twice on average; `Commit` did so once. Not measured. A service that has only the key writes one more row.
