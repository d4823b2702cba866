# sql-172. In PostgreSQL, code that is newer than the work can lose a setting

**Partly open.**

**How it showed.** In an attack on [sql-10](sql-10-a-session-setting-slips-in.md)'s fix. A migration made a function, in C or in SQL, after the work had begun. A joined statement called it to set `app.tenant` for the session, under a name that no text showed.
The store undid the setting, and a row was committed with no tenant.

**Cause.** Statements were judged only by the code that was there when the work began.

**Fixed so far.** If the code has changed by the vote, all of the work's statements are judged again, and one that would now be refused gives a conflict (`judgeAgain`, in `store/postgres/admit.go`).

**Still open.** Code that is made after the work begins, and is gone by the vote.

**Why.** The server neither lists made-up settings nor locks a routine that is running, and one that is dropped leaves nothing in the catalog. A reading before each statement would still miss code that comes and goes during one.
The count of reads that closed [sql-141](sql-141-a-reservations-code-came-and-went.md) also rises whenever a session first uses any function. There it costs a second run of a step. Here it would fail honest work.

**Test.** `TestCodeThatIsNewerThanTheWorkIsJudgedToo` (`store/postgres`). Its last subtest is expected to fail.

**Cost.** The vote of joined work reads the summary of the catalog again, in a round trip that it already made. Work keeps the texts of its statements.
