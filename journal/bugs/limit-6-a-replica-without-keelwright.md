# limit-6. A joined call to a replica without Keelwright was told that nothing was applied

**A limit for HTTP, and fixed for grpc-go.** Verdict of a second reading (model-labelled): confirmed. A route that takes any request runs this one too.
Its test is `TestACallThatAServerWithoutKeelwrightRanIsReportedAndNotRepeated` (`verify/e2e/middleware`).

The review of the documents' warnings found it. During a rolling deployment, three tries of one keyed order were each told *aborted*, and left three invoices.

**Cause.** A plain server ignores a joined request's headers, and a reply with no receipt was taken for any other failure. After a lock conflict, `Run` itself sent the request again.

**Fix.** Such a try is never repeated. If a server answered, the error is `ErrEscaped`. If none did, the abort names the service in `Unanswered`. Over gRPC, a joined call has an encoding that a plain server refuses, and the try aborts with nothing run. Over HTTP the first write still happens, and [the design](../calls-with-no-receipt.md) says why no form of request prevents that.
The script that first showed the bug sends its order three times whatever it is told. A copy that tries again only after an abort sends it once.

**Tests.** `plain_server_test.go` (`verify/e2e/middleware`), and the conformance case "a call with no receipt fails its try". They show what is detected of the limit. `encoding_test.go` has the refusal.

**Cost.** A proxy's own answer, such as 401 or 429, gets the new error too. A try that has lost a conflict waits for its other calls, and is not repeated if one stays unanswered, as after an `AbortSignal` or a Java interrupt.

**What failed.** A second reader agreed for HTTP. Over gRPC, a private `grpc-encoding` made a plain server refuse the call, but a server of `9d016a19` refused it in the same words, and it was dropped for that. It came back with an order of upgrade. [The design](../calls-with-no-receipt.md#a-private-encoding-in-grpc) has both trials.
