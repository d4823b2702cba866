# check-21. While an acceptor is away, the others outbid each other for as long as a service is slow

**Open.** It is a miss against P4. No outcome changes.

**How it showed.** In the audit's `reserve-replicas` on a starved machine (seed 3890018552), an acceptor was cut off. Thirteen transactions had every vote, and their services were then asked about each 9 to 15 times, where two is usual. One lock lasted 5.06 s.
With services that take 600 ms to answer, a transaction was still undecided after a minute, and over a hundred ballots. 37e5cfb does the same.
In the simulator, with the services' syncs taking half a second on average, locks lasted up to 14 s, against 3 s with every acceptor up.

**Cause.** A ballot in which the participants stand in waits for their stores twice. A rival leaves it `rivalTimeout`, which is half a second, and three of the *acceptors'* lags (`rivalDeadline`, in `acceptor/lag.go`).
The participants' time is in neither, and the wait does not grow when a ballot is outbid. So two acceptors that have both been asked outbid each other for ever.

**Test.** `TestAcceptorsDoNotOutbidEachOtherWhileSlowServicesAnswer` (`internal/protocol`), which is expected to fail.

**Left to try.** Count the participants' answers in the lag, or have the later rank double its patience with each ballot. Neither has been attempted.
