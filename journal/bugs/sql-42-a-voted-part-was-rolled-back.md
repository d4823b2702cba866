# sql-42. A session rolled back a part that another replica had voted for

**How it showed.** `Recover` called a part held, and `Commit` then returned `ErrLost`. The work had made a hidden setting, and had a deferred trigger that called `pg_advisory_unlock_all()`.

**Cause.** The lock that keeps inspections from voting ([sql-10](sql-10-a-session-setting-slips-in.md)) was taken before the application's deferred triggers ran.

**Fix.** The lock no longer decides anything. A part is rolled back only after the word `rejected` has been committed in place of its roster, without which nobody votes (`store/postgres/unchecked.go`).

**Test.** `TestNobodyVotesForAPartThatIsAboutToBeRolledBack` (`store/postgres`).

**Cost.** One more flush for each vote of joined work.
