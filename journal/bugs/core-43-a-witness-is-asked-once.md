# core-43. One failed call to a store turned a lost commit into an abort

**How it showed.** Every disk lost its last writes. A service that had applied its part was up, but its store failed one call, as it may after a power cut. The other service discarded its part, or a lookup said *aborted*.

**Cause.** Each service was asked about a presumed abort only once. And any error from `Store.Confirm` was sent as "not applied".

**Fix.** A service whose store cannot tell says nothing, and a silent service is asked four times within the same wait (`acceptor/doubt.go`). [core-8](core-8-more-than-f-old-disks.md) has since made that wait last while the service is there.

**Tests.** `TestALookupHearsOfACommitFromAStoreThatFailsOnce`, `TestALookupDoesNotWaitLongForAStoreThatHasFailed` and `TestADisputeIsHeardFromAStoreThatFailsOnce` (`internal/protocol`), `TestAStoreThatFailsIsNotTakenToHaveDeniedACommit` (`keelwrighttest`), and a planted bug.

**Cost.** Up to three more messages for each silent service. A lookup waits its full 1.5 s for a store that cannot tell.
