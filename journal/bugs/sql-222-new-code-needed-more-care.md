# sql-222. In PostgreSQL, work went on with an old idea of the settings and triggers

**How it showed.** In an attack on [sql-172](sql-172-new-code-loses-a-setting.md)'s fix. After the work had begun, a migration added a view that makes a setting, a view that takes a lock for the session, or the first deferred trigger.
The setting or the lock was lost, or the trigger ran without its transaction's settings, and the work committed.

**Cause.** The second judgement asked only whether a statement would now be refused. But the code also decides which settings the store watches, and what it does between the application's transactions.
And a name was taken from a view or the like only if that read a setting, so one that only made it was missed at any age.

**Fix.** The work gets a conflict if the new code needs any of that care, and it had none (`judgeAgain`, in `store/postgres/admit.go`). Names are taken from what calls `set_config` too (`store/internal/sqlwork/names.go`).

**Test.** `TestWorkDoesNotCommitWithoutTheCareThatNewCodeNeeds` (`store/postgres`).

**Cost.** Joined work that is open during such a migration is tried again.

**Attacked** by somebody else, on reading and on versions 14 and 18. Nothing was found.
