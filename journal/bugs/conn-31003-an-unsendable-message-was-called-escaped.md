# conn-31003. A stream's message that could not be sent gave `ErrEscaped`

**Open.** It was found by the search of clients and connectors at `aeb32630`.

**How it showed.** A joined gRPC handler wrote a row, and its first `SendMsg` failed, for the message's size or for a string that was not UTF-8. `Run` said that the call might have run outside the transaction. It had joined, and nothing of it stayed.
It may be the untraced `ErrEscaped` of `joined-grpc`, which was not run again.

**Cause.** gRPC writes the status as soon as `SendMsg` fails, before the interceptor has set the receipts. The caller takes a reply that has only trailers, and no receipts, for that of a server without Keelwright.

**Fix.** None has been tried. Unlike in lang-5013, the interceptor is running by then, and could set a trailer that says so before it calls the handler. A server without Keelwright that passes on another call's trailer must not be able to hide an escape with that.

**Test.** `TestAStreamWhoseFirstMessageCannotBeSentHasNotEscaped` (`verify/e2e/middleware`) is marked as a known bug.
