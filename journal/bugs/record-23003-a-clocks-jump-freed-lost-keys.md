# record-23003. A jump of a restored service's clock freed its lost keys

**Fixed.** The recorded runs at `aeb32630` found it.

**How it showed.** After a jump of 26 hours, a listed key committed again.

**Cause.** The doubt ended by the wall clock, and ignored the cluster's retention.

**Fix.** It ends by an age that the store keeps, from monotonic time, after the longer of the two retentions (`internal/service/countdowns.go`).

**Test.** `TestAListedKeyIsFreeAfterItsRetention` (`verify/e2e/restore`), in which the acceptors' time is two days behind. No test in the repository moves a restored service's own clock.

**Cost.** A doubt does not age while its service is down.
