# join-2. A gRPC call whose reply could not be delivered still committed

**How it showed.** A reply was over a size limit. The call failed with `ResourceExhausted`, `Run` returned nil, and billing had a charge.

**Cause.** The receipts came in the trailer, and the caller could not tell that error from the handler's own.

**Fix.** The trailer `keelwright-replies` counts the messages of a stream, and one more for success. A caller that has got fewer drops the receipts. A plain "it succeeded" would miss a stream that loses a message and then ends in the handler's own error.

**Tests.** `TestARunWhoseGRPCReplyWasLostDoesNotCommit` and `TestARunThatLostAMessageOfAStreamDoesNotCommit` (`verify/e2e/middleware`).

**Cost.** A new trailer. With an older service, which sends none, any error aborts the try.
