# lang-5. `SET LOCAL` in a query by itself stayed in force

**How it showed.** After `SET LOCAL search_path = tenant; INSERT …` with no `BEGIN`, the next `INSERT` also went to the tenant's table, and committed.

**Cause.** Settings were reset only after an explicit transaction. Go's `OpenDB` shares that code.

**Fix.** They are reset whenever a lone statement's savepoint is released: before the next statement, and before a step's handler (`endStale`, in `store/internal/sqlwork/savepoint.go`).

**Tests.** `TestASettingForOneQueryDoesNotReachTheNext` (`internal/agent`).

**Cost.** None between statements. A Go handler or a claim that follows a lone statement in the same work takes one more round trip.
