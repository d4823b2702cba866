# record-30001. One acceptor that had never met a service let its outcome expire

**Open.** Found by the recorded runs at aeb32630.

**How it showed.** A service was issued and started while one acceptor of six was down. It held a part when everything lost power, and came back after the retention. It was told *expired*, and kept its locks for an operator, with every process up and no disk lost. With three acceptors, one emptied disk after the blackout did the same. It showed in three runs of three, and in neither control. No answer was wrong.

**Cause.** A doubtful list stays until every service has said that it holds nothing in the series. `reviewDoubts` (`acceptor/expiry.go`) counts only the services in its own profile, or that have connected to it. One acceptor's drop is taken over by its peers, and the tombstone of a doubtful list shows no abort.

**A fix** would be to count every name that has a binding and is not revoked, since all acceptors share those. It was not tried.

**Test.** `TestAnAbsentServiceLearnsItsOutcomeThoughOneAcceptorDoesNotKnowOfIt` (`internal/protocol`), which is expected to fail.
