# core-45. A flood of lookups can keep a disputed transaction from being forced

**Open.**

**How it showed.** By reading, and then in a test. After a majority has restarted, any client can look up 16,384 invented ids. If the disks lost a commit in one of the epochs that it names next, `force` is refused for that dispute, and its locks stay held.
Revoking the witness releases them, as an abort. It takes more than F bad disks, but one credential harms others' transactions, against C2.

**Cause.** Told aborts are remembered one by one only up to a bound that all credentials share. Beyond it the whole epoch counts as told ([core-25](core-25-a-false-dispute-opens-force.md)).

**Test.** `TestAFloodOfLookupsDoesNotKeepAnotherTransactionFromBeingForced` (`internal/protocol/acceptor`), which is expected to fail.

**Left to try.** Keep told aborts in the archive, where they need no bound beyond the rate of lookups. That has not been attempted.
A bound for each credential is not enough: beyond it, either its lookups get no answer or an abort that it was told can be overruled.
