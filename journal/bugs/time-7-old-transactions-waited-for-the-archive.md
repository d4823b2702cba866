# time-7. Old transactions that were submitted again waited ten seconds

**How it showed.** With an acceptor away for minutes, 500 such submissions a second waited up to 10.5 s.

**Cause.** For one answer, an acceptor brought a whole spilled epoch back and logged it, and the credential was rationed for that. The client also moved on to an acceptor that had never learned the outcome.

**Fix.** The acceptor answers from the spilled record, which writes nothing (`tellFromRecord`, in `acceptor/lookups.go`). After a refusal as *stale* the client asks its first choice.

**Test.** `TestOldTransactionsAreAnsweredInTimeWhileAnAcceptorIsAway` (`verify/sim`).

**Cost.** A record that lacks the outcome is read twice.
