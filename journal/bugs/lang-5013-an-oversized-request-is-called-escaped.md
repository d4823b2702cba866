# lang-5013. A request that gRPC cannot read is reported as escaped

**Open.** A reading of the middleware found it.

**How it showed.** A joined call was over its server's limit, or malformed. Nothing ran, and `Run` returned `ErrEscaped`, which says that something may have. The try does not commit.

**Cause.** gRPC sends that status before any interceptor can add a receipt or a refusal. It is lang-3103 for gRPC.

**What we considered.** The server cannot mark the reply: in gRPC 1.86, a stats handler runs early enough, but its context cannot set a trailer yet. The caller cannot go by the status, since a server without Keelwright sends the same when its handler does its work and then passes on the error of a call of its own. To call that aborted would be the worse mistake.

**Tests.** `TestARequestThatGRPCCannotReadHasNotEscaped` (`verify/e2e/middleware`) is marked. `TestAServerWithoutKeelwrightThatPassesOnSuchAnErrorHasEscaped` is the other history.
