# sql-212. In MariaDB, the store stayed with a primary that had become read-only

**How it showed.** After a planned switchover that closed no connections, the store gave no more votes. With that mended, a privileged user's row of `keelwright_copy` went to the old primary, and the part to the new one. No commit was lost.

**Cause.** A connection that had found its server read-only went back to its pool. The copy of [sql-16](sql-16-maintenance-and-a-held-part.md) did not ask.

**Fix.** The store closes such a connection, and the copy asks first (`giveUp`, `checkedServer` and `insertCopy`, in `store/mysql`).

**Test.** `TestTheStoreLeavesAPrimaryThatHasBecomeReadOnly` (`store/mysql`).

**Tried.** To ask in the same round trip, in a compound statement. A `KILL QUERY` then failed a copy that had committed, which `TestNothingIsReportedBeforeTheStandbyHasIt` showed.

**Cost.** One more round trip before each vote. Each old connection fails one call. While only a read-only server can be reached, each call opens a connection.

**Attacked** by somebody else, who turned `read_only` on and off under load, in the run that [sql-16](sql-16-maintenance-and-a-held-part.md) describes. It showed no fault.
