# sql-450. In Go, a pooled connection's setting is lost if no text names it

**Fixed.** It was new since `28b0bb78`, which refused the statement.

**How it showed.** A plain statement calls a routine that runs `SET app.nowhere = 7` from a table. A joined `INSERT` on the same pool, of one connection, then reads `current_setting('app' || '.nowhere', true)`. The plain pool writes 7. The joined statement commits 0.

**Cause.** Joined statements run on the store's session. The store refuses a pooled connection whose settings have changed, but can ask only about custom settings whose names it has found.

**Test.** `TestASettingThatNoTextShowsIsObeyedOrRefused`, in its cases "named nowhere … in a pool of one" (`store/postgres`).

**Fix.** A pool of one connection that has run a plain statement is refused if the statement or any database code reads a built name. [A larger pool promises no session](../search-joined-work.md).
