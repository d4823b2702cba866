# lang-1. A `BEGIN` left by one transaction made the next commit without a service's writes

**How it showed.** A caller hung up between a joined TypeScript handler's `BEGIN` and its first statement. The next booking was told *committed*, and had no invoice.

**Cause.** The proxy kept a `BEGIN` that had had no statement when the connection changed its scope. The next borrower's writes landed in that transaction, which was rolled back when its request ended.

**Fix.** A change of scope always leaves the connection idle (`setScope`, in `store/postgres/proxy/transaction.go`).

**Tests.** `TestABeginOfOneScopeDoesNotReachTheNext` (`internal/agent`), and "a commit has every service's writes, after an earlier caller gave up" (TypeScript).

**Cost.** A library must send `SET keelwright.scope` before any `BEGIN`. All three do.
