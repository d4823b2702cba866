# time-13. A moment's silence under overload was called an outage

**How it showed.** A call was refused as *unreachable* after 3 ms, for a service that was silent for 300 ms. Silent acceptors gave *no quorum* in the same way.

**Cause.** Lasting overload shortens a transaction's wait to 200 ms, and the client then gave the cause of the last refusal.

**Fix.** It says *busy*, unless the silence has lasted for as long as the caller would have waited (`refuse`, in `client/client.go`).

**Tests.** `TestAMomentsSilenceUnderOverloadIsNotCalledAnOutage` and `TestUnderOverloadOnlyALongSilenceOfTheAcceptorsIsCalledAnOutage` (`internal/protocol/client`).

**Cost.** None.
