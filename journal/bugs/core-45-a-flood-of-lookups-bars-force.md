# core-45. A flood of lookups can keep a disputed transaction from being forced

**Fixed.** A told abort is now charged to the credential that asked, and the filter is gone; see [the rule for silence](../silence-is-not-an-abort.md). What follows is the history before that.

**How it showed.** By reading, and then in a test. After a majority had restarted, any client could look up 16,384 invented ids. If the disks had lost a commit in one of the epochs that it named next, `force` was refused for that dispute, and its locks stayed held.
It takes more than F bad disks, but one credential harms others' transactions, against C2.

**Cause.** Told aborts are saved one by one only up to a bound that all credentials share. Beyond it the whole epoch counted as told ([core-25](core-25-a-false-dispute-opens-force.md)).

**Fix.** Beyond the bound, the acceptor that tells an abort keeps its id in a Bloom filter, and refuses to commit only what is in that (`acceptor/overflow.go`). A commit takes every member's agreement, so the others leave the question to it. An error of the filter can only refuse.

**Tests.** `TestAFloodOfLookupsDoesNotKeepAnotherTransactionFromBeingForced`, `TestAFloodOfLookupsDoesNotOpenAToldAbortToForce` and `TestAnAbortBeyondTheBoundStandsOnceItsTellerIsGone` (`internal/protocol/acceptor`), and the planted bug `flood-hides-a-told-abort`.

**Cost.** 16 MiB at an acceptor that has passed the bound, until it restarts.

**What is open.** The filter is in memory. If that acceptor restarts or its group retires, the whole epoch counts as told again: `TestAFloodOfLookupsAndARestartDoNotKeepAnotherTransactionFromBeingForced`, which is expected to fail.
And tens of millions of ids fill the filter. That takes many clients' shares, or a service, whose asking is not rationed here because it may hold locks.
`force` is then refused, also after the retention ([core-80](core-80-a-flood-opened-force-after-the-retention.md)). Revoking the witness releases the locks, as an abort.

**Rejected.** Both were thought through, and neither was built.

- A bound for each credential, with no answers beyond it. One busy client can have tens of thousands in flight at a power cut, so with whole disks and no attacker it could go unanswered. That is worse than this bug.
- The archive. A service could then fill the disk, and every new disk and successor would have to copy the flood before it could answer.
