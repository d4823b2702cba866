# sql-1015. A caller believed a receipt whatever the answer said

**Fixed.** Found by the outside search of SQL in Go.

**How it showed.** A service's `grpc.UnaryInterceptor` turned an answer into `Internal`, the caller repeated the call, and both charges committed. One that turned a decline into success let half a booking commit.

**Cause.** gRPC runs that interceptor outside every chained one, so the receipts were made before it changed the answer. The caller did not look at the status. Nor did `kwhttp`, behind a proxy that changes one.

**Fix.** The caller judges too, in `propagation.Answer.judge`: a server error aborts the try, and so does success with a decline's receipts. In gRPC, any difference from the count of replies does.

**Test.** `TestAnAnswerThatChangesAfterItsReceiptsAbortsTheTry` and `TestAStatusThatAProxyChangesAbortsTheTry` (`verify/e2e/middleware`).

**Cost.** A caller decodes each receipt once more. An interceptor that adds messages to a stream must be a chained one.
