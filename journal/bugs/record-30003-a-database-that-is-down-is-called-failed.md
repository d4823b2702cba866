# record-30003. A service whose database had long been down was reported as *failed*

**Open.** Found by the recorded runs at aeb32630.

**How it showed.** Six seconds after PostgreSQL had stopped, calls were made one at a time. With six acceptors and two replicas, 4 of 4 calls of `Run` and 12 of 24 of `Commit` were aborted with `CauseFailed`, and the driver's text. The documents promise *unreachable* within half a second. With the service's processes down, all 28 were *unreachable*.

**Cause.** Some work is let through to a silent store on purpose, and its error is the store's own. An acceptor refuses only once it has had a failed vote from that replica (`whyDown`), which costs one transaction for each acceptor and replica. A step is turned away only while other work is open (`Host.begin`), so at a low rate none is.

**A fix** would be to give such a failure the cause *unreachable* while the store is silent. It was not tried.

**Test.** `TestAStepAtAServiceWhoseDatabaseIsDownIsToldUnreachable` (`keelwrighttest`), which is expected to fail. It shows the step, and not `Commit`.
