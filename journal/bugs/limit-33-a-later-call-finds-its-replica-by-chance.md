# limit-33. A later joined call finds its replica only by chance

**Open.** Found by a reading of the documents' limits.

**How it showed.** A call that reaches another replica than the first did is sent again, up to 64 times, and a gRPC stream is not sent again. If the load balancer does not bring it to the right one, the transaction aborts with `ErrElsewhere`.

**Cause.** The caller knows only the load balancer's address.

**Not yet tried.** Name the replica's address in the receipt, or have the wrong replica pass the call on.

**Test.** `TestALaterCallFindsItsWorkWhicheverReplicaItReaches` (`verify/e2e/middleware`), for HTTP and both kinds of gRPC call.
