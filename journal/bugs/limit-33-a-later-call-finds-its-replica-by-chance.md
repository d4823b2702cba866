# limit-33. A later joined call finds its replica only by chance

**Open.** Found by a reading of the documents' limits.

**How it showed.** A call that reaches another replica than the first did is sent again, up to 64 times, and a gRPC stream is not sent again. If the load balancer does not bring it to the right one, the transaction aborts with `ErrElsewhere`.

**Cause.** The caller knows only the load balancer's address.

A balancer that hashes `Keelwright-Work` makes it worse after a step, since the acceptors chose that replica and all 64 repeats go to the same other one.
With two replicas behind HAProxy and no fault, 27 of 46 transactions that made a step and then a joined call needed another try, and 6 failed. Of 139 in the other orders, none failed.

**Not yet tried.** Name the replica's address in the receipt, or have the wrong replica pass the call on.

**Test.** `TestALaterCallFindsItsWorkWhicheverReplicaItReaches` (`verify/e2e/middleware`), for HTTP and both kinds of gRPC call.
