# lang-2005. An interceptor after `ServerOptions` was inside the handler's boundary

**Fixed.** The outside search of the libraries found it. It ran a failed handler again, and both runs committed.

**Cause.** The boundary is the innermost interceptor only if none follows.

**Fix.** A joined call is refused if the next function is gRPC's own chain. That goes by the function's name, which the test pins. A `NewServer` of ours would not have helped programs that exist.

**Test.** `TestAnInterceptorThatIsAddedLaterCannotRunInsideTheTransaction`. The program that first showed the bug now stops with an error.

**Cost.** Such a server takes no joined calls until its options are in order.
