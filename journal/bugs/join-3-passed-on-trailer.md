# join-3. A gRPC handler that passed on a trailer and panicked committed half of a transaction

**How it showed.** The vessel's handler called billing, copied that call's trailer, and panicked. `Run` returned nil, with a charge and no slot.

**Cause.** The caller took any receipts for those of the service that it had called.

**Fix.** `propagation.Reply.Outcome` wants that service's own receipt last, or its own failure. That covers HTTP and the agent too.

**Tests.** `TestAGRPCHandlerThatPanicsAbortsTheTryThoughItHasPassedOnATrailer` (`verify/e2e/middleware`).

**Cost.** The receipts are decoded twice.
