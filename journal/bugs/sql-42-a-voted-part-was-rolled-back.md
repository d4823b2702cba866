# sql-42. A session rolled back a part that another replica had voted for

**How it showed.** `Recover` called a part held, and `Commit` then returned `ErrLost`. The work had made a hidden setting, and had a deferred trigger that called `pg_advisory_unlock_all()`.

**Cause.** The lock that keeps inspections from voting ([sql-10](sql-10-a-session-setting-slips-in.md)) was taken before the application's deferred triggers ran.

**Fix.** It is taken after them, and the session rolls back only if the server says that it still has the lock (`holdUnlessChanged`, in `store/postgres/settings.go`). None of the application's code runs after that. A lock that is held then has been held since before the part was prepared, and an inspection keeps its shared lock until it has read the list. So nobody has voted.

**Test.** `TestNobodyVotesForAPartThatIsAboutToBeRolledBack` (`store/postgres`).

**Cost.** If a trigger defers itself again and then frees the lock, the part is left to its outcome, and may commit without its setting.
