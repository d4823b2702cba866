# check-5. A service can be left more transactions than its credential may recover in time

**Partly open.** It remains for aborts that another service must veto. It has been seen only in a test that makes up the stranded parts. No real run has had more than about 18,000 in flight.

**How it showed.** After a blackout, with two acceptors back and no client, one service asked about 49,152 parts. After 5 s, 17,000 were still held.

**Cause.** Each of three coordinators may have 16,384 transactions in flight. A credential's share of ballots at each acceptor was only what one of them can leave.

**Fix.** In a series whose majority has restarted, the share is that of all the group's coordinators (`chargeRecovery`, in `acceptor/orphans.go`). No more than 16,384 are under way at once, as before.

A coordinator also counts each credential's undecided transactions, those that have become recoveries included, and refuses more than a bare majority could abort in time (`acceptor/exposure.go`). In a group of three that is 8,192 each.
At 10,922, which is what the rations allow, 6,281 were still held after 5 s, since the second acceptor first waits for the other.

**Tests.** `TestAServiceIsLeftNoMoreToAbortThanItMayRecover` and `TestAServiceRecoversAsManyAsThreeCoordinatorsCanLeaveIt` (`internal/protocol/hostile`). The second makes up its parts, and its case with vetoes is expected to fail.

**Cost.** After a blackout, and until the old epochs close, a hostile credential can start three times as many ballots in a group of three. A two-second service gets at most 4,096 transactions a second from each coordinator of three, or 3,413 of six.

**Why the rest stays.** A client with less than an equal share is let past that bound, or another could shut it out. So clients of several names can exceed it for a while. One service may leave 16,384 vetoes in other services' stores through each acceptor, and then 128 a second. The marked case sends an acceptor just what the rogue of `TestInventedRostersCauseFewVetoes` does,
and that test demands that fewer than 20,000 be vetoed, where this one needs 24,576. No rule of an acceptor's can pass both, not even taking over the share of one that is away. An id would have to prove that a client had submitted it, which is a new format.

Giving each replica a credential of its own spreads the parts over more shares.
