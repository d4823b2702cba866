# sql-172. In PostgreSQL, code that is newer than the work can lose a setting

**Fixed.** The store no longer resets a setting that it cannot name; see [the journal](../real-session.md). Its tests pass. The rest of this file is how it stood at `28b0bb78`.

**How it showed.** In an attack on [sql-10](sql-10-a-session-setting-slips-in.md)'s fix. A migration made a function, in C or in SQL, after the work had begun. A joined statement called it to set `app.tenant` for the session, under a name that no text showed.
The store undid the setting, and a row was committed with no tenant.

**Cause.** Statements were judged only by the code that was there when the work began.

**Fixed so far.** If the code has changed by the vote, all of the work's statements are judged again, and one that would now be refused gives a conflict (`judgeAgain`, in `store/postgres/admit.go`).
A routine that is gone by the vote leaves two traces in the session's caches: that some routine has changed, and that the session has read one. Both together give a conflict (`store/postgres/fleeting.go`).

**Still open.** An old routine that is reached through an operator, a cast or a domain which is made after the work begins, and is gone by the vote. The traces are also missing with `track_counts` off, and do not count in work that changes a routine itself, or whose session has dropped all of its caches while the schema ends as it began. A routine that is made while the store reads the others may leave only one.

**Why.** The server does not list made-up settings, and neither locks a cast or a domain that is in use nor shows that one has come and gone. A reading before each statement would still miss one that comes and goes during it.
The count of reads alone also rises whenever a session first uses anything, so it would fail honest work.

**Tests.** `TestCodeThatIsNewerThanTheWorkIsJudgedToo` and `TestWorkCommitsThoughRoutinesThatItDoesNotUseComeAndGo` (`store/postgres`). `TestASettingIsNotLostThroughAnOperatorThatComesAndGoes` and the last case of `TestABurstOfChangesHidesNoRoutineThatComesAndGoes` are expected to fail.

**Cost.** The vote of joined work reads the summary of the catalog again, in a round trip that it already made. Work keeps the texts of its statements.
Work is tried again if any routine in the database changes while it uses some function for the first time on its connection.

**Attacked** by somebody else, who found [sql-222](sql-222-new-code-needed-more-care.md), and again, which gave [sql-270](sql-270-temporary-things-failed-all-work.md).
