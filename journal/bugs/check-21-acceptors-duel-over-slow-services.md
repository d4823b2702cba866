# check-21. While an acceptor is away, the others outbid each other for as long as a service is slow

**How it showed.** In the audit's `reserve-replicas` on a starved machine (seed 3890018552), an acceptor was cut off. Thirteen transactions had every vote, and their services were then asked about each 9 to 15 times, where two is usual. One lock lasted 5.06 s.
With services that take 600 ms to answer, a transaction was still undecided after a minute, and over a hundred ballots. 37e5cfb does the same.
In the simulator, with the services' syncs taking half a second on average, locks lasted up to 14 s, against 3 s with every acceptor up.

**Cause.** A ballot in which the participants stand in waits for their stores twice. A rival left it `rivalTimeout`, which is half a second, and three of the *acceptors'* lags (`rivalDeadline`, in `acceptor/lag.go`).
The participants' time was in neither, and the wait did not grow when a ballot was outbid. So two acceptors that had both been asked outbid each other for ever.

**Fix.** While the participants must stand in, an acceptor that has been outbid leaves its rival 2 s, and after that 3 s (`patience`).

**Test.** `TestAcceptorsDoNotOutbidEachOtherWhileSlowServicesAnswer` (`internal/protocol`). A recovery now takes two of the services' answers and 0.7 s, so it is in time with answers of up to 2 s. With 5 s it ends too.

**Cost.** A rival that has outbid another and then cannot reach the participants holds the locks until it notices that, for up to 3 s, where it was half a second ([time-35](time-35-an-acceptor-cut-off-from-the-services.md)).
