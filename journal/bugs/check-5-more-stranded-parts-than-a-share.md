# check-5. A service can be left more transactions than its credential may recover in time

**Open.** It has been seen only in a test that makes up the stranded parts. No real run has had more than about 18,000 in flight.

**How it showed.** After a blackout, with two acceptors back and no client, one service asked about 49,152 parts. After 5 s, 17,000 were still held. With 32,768, some 1,200 were.

**Cause.** Each of three coordinators may have 16,384 transactions in flight for a service. Its credential may start 16,384 recoveries at each acceptor, and then 1,024 a second.
In the test the second acceptor answered only about 3,200 a second from the start, which was not traced.

**What is left to try.** A lower cap on a service's limit at each coordinator (`maxLimit`, in `flow/constants.go`), so that a group's together stay within one share. That would cost a slow service throughput.
A larger share would let one hostile credential load the acceptors as much. Giving each replica a credential of its own spreads the parts over more shares.

**Test.** `TestAServiceRecoversAsManyAsThreeCoordinatorsCanLeaveIt` (`internal/protocol/hostile`) is expected to fail.
