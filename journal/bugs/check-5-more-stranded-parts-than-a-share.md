# check-5. A service can be left more transactions than its credential may recover in time

**Partly open.** It remains for aborts that another service must veto. It has been seen only in a test that makes up the stranded parts. No real run has had more than about 18,000 in flight.

**How it showed.** After a blackout, with two acceptors back and no client, one service asked about 49,152 parts. After 5 s, 17,000 were still held.

**Cause.** Each of three coordinators may have 16,384 transactions in flight. A credential's share of ballots at each acceptor was only what one of them can leave.

**Fix.** In a series whose majority has restarted, the share is that of all the group's coordinators (`chargeRecovery`, in `acceptor/orphans.go`). No more than 16,384 are under way at once, as before.

**Test.** `TestAServiceRecoversAsManyAsThreeCoordinatorsCanLeaveIt` (`internal/protocol/hostile`). Its case with vetoes is expected to fail.

**Cost.** After a blackout, and until the old epochs close, a hostile credential can start three times as many ballots in a group of three.

**Why the rest stays.** One service may leave 16,384 vetoes in other services' stores through each acceptor, and then 128 a second. The marked case sends an acceptor just what the rogue of `TestInventedRostersCauseFewVetoes` does,
and that test demands that fewer than 20,000 be vetoed, where this one needs 24,576. No rule of an acceptor's can pass both, not even taking over the share of one that is away. An id would have to prove that a client had submitted it, which is a new format.

A lower limit on what a coordinator has in flight would cost slow services throughput, and would not bound those that have waited for long and become recoveries. Giving each replica a credential of its own spreads the parts over more shares.
