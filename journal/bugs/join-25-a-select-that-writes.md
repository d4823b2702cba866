# join-25. A `SELECT` that called a writing function survived an abort

**How it showed.** A store's handler ran `SELECT charge(1)` through `OpenDB` with its context, and declined. The charge was kept, in both databases. A `grpc.UnaryInterceptor` has the same kind of context.

**Cause.** A context that cannot join was allowed any statement that begins with `SELECT`.

**Fix.** That statement runs in a read-only transaction, so the server refuses the write (`store/internal/sqlwork/readonly.go`).

**Tests.** `TestWhatAStoresHandlerSelectsWithItsContextWritesNothing` (`verify/e2e/middleware`).

**Cost.** Two more round trips for each such statement. It has one result set, and cannot be `FOR UPDATE`.
