# lang-2108. A unary gRPC method that was called as a stream always aborted

**Fixed.** The check of the libraries' fixes found it. The fix for sql-1015 caused it.

**Cause.** The caller counted the reply and the success, and the service only the success.

**Fix.** A stream says in a trailer that it is one.

**Test.** `TestAUnaryMethodJoinsWhenItIsCalledAsAStream`.

**Cost.** One trailer. At an older service, one message that an interceptor adds to an empty stream passes.
