# sql-117. `set_config` was refused if its `true` was a parameter

**How it showed.** `SELECT set_config($1, $2, $3)` with `true` aborted a joined call, as a setting for the session.

**Cause.** The store judged the text without its parameters.

**Fix.** It is judged with each such `true` in its place (`WithTrue`, in `store/internal/sqlwork/changes.go`), in Go and through the agent.

**Tests.** `TestSetConfigMayBeMadeLocalByAParameter` (`store/postgres` and `internal/agent`).

**Cost.** None.
