# check-4. Sixteen credentials could keep everybody else from connecting

**Open.** After the fix below, hundreds of credentials together can still fill a listener. `TestManyCredentialsTogetherLeaveRoomForAnothersSession` (`internal/node`) shows that with a small one.

**How it showed.** Each opened its 1,024 sessions. The acceptor then took no other, not even a restarted service's or acceptor's.

**Cause.** The shares added up to the listener's whole bound, of 16,384.

**Fix.** The listener has 8,192 more places. They go only to credentials with fewer than 16 sessions, and the last 1,024 only to acceptors.

**Test.** `TestCredentialsWithinTheirSharesLeaveRoomForAnothersSession` (`internal/node`).

**Cost.** Memory for half as many sessions again. By arithmetic, 464 hostile credentials together can still keep out services and clients, and administrators too. Any bound on memory has such a point.
