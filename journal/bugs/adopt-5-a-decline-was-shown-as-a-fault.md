# adopt-5. A joined handler's decline was shown as a fault

**Partly open,** as its end says. `TestAFunctionThatFailsByItselfAfterADeclineIsShownAsFailed` shows that part, and is expected to fail.

**How it showed.** A handler declined with "sold out", and its caller turned the 409 into an error of its own. `keelwright why` said only "failed", and the try counted towards `KeelwrightTriesFailing`.

**Cause.** A decline lets a try go on, so the try's cause came from the function's error alone.

**Fix.** A try remembers its last call that was declined, or answered with a status such as 409, until it makes another. If its function then fails, operators are told of that answer.
A handler's own error may quote a payload, so without a `Decline` the reason is only the status. The error that `Run` returns is as before.

**What remains.** A function that goes on after such an answer, and fails by itself before any further call, is also shown as declined. So is a route that does not exist, with the reason "it answered with status 404".

**Tests.** `TestAJoinedCallThatIsTurnedDownIsNoFault` and `TestOperatorsAreToldOfAJoinedHandlersDecline` (`verify/e2e/middleware`).

**Cost.** A call that does not succeed has its receipts decoded once more.
