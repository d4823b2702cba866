# sql-1013. `Run` gave an error that means "the key is free" for a key that had committed

**Fixed.** Found by the outside search of SQL in Go.

**How it showed.** In a process with the middleware, a retry with `context.Background()` got `ErrInvalid` for an order that was booked. So did a nil function.

**Cause.** `Run` returned those two errors before it had read its options, so nobody asked the key's service. The agent likewise rejected a keyed request with a mistake, such as too long a time limit, as a protocol error.

**Fix.** Both errors go into the plan, so every exit of a keyed call passes through `carryOut`. The agent answers *unknown*, with the mistake, to any keyed request that it rejects.

**Test.** `TestNoMistakeOfACallerMakesACommittedKeyLookFree` (`verify/e2e/middleware`), and `TestAMistakeInAKeyedRequestDoesNotSayThatTheKeyIsFree` (`internal/agent/stream`).

**Cost.** One question to the key's service, on those mistakes alone.
