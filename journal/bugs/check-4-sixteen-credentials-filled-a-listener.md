# check-4. Sixteen credentials could keep everybody else from connecting

**Fixed.**

**How it showed.** Each opened its 1,024 sessions. The acceptor then took no other, not even a restarted service's or acceptor's.

**Cause.** The shares added up to the listener's whole bound, of 16,384.

**Fix.** The listener has 8,192 more places. They go only to credentials with fewer than 16 sessions, and the last 1,024 only to acceptors.
Hundreds of credentials together could still fill those. So in a full listener, a credential with few sessions now takes the place of one from the credential that has the most (`makeRoom`, in `node/share.go`).

**Tests.** `TestCredentialsWithinTheirSharesLeaveRoomForAnothersSession` and `TestManyCredentialsTogetherLeaveRoomForAnothersSession` (`internal/node`).

**Cost.** Memory for half as many sessions again. In a full listener the largest fleet loses sessions, though it may be honest. To keep anybody out now takes about as many credentials as there are places.
