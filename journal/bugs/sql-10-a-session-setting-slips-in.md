# sql-10. A session setting slipped into a joined call, and was then undone

**Partly open.**

**How it showed.** `Run` returned nil, and one of a tenant's two rows went to another schema. The `SET` came after a comment or another statement, or was `set_config(…, 'f')`.

**Cause.** Two patterns looked only at the start of the text, and for the word `false`. The store resets all settings after each of the application's transactions, to end its `SET LOCAL`.

**Fix.** The server is made to show it (`store/postgres/settings.go`). The store resets each setting with a local one, which only masks the session's value. `PREPARE TRANSACTION` brings that value back, whatever SQL made it, and the part is then rolled back. Until that check ends the session has an advisory lock, and no inspection votes for the part. The text of statements and routines is still judged (`admit.go`), so that most such settings fail at once.

**Tests.** `TestAJoinedCallDoesNotLoseASessionSettingInSilence`, `TestASettingThatNoTextShowsIsObeyedOrRefused`, `TestNobodyVotesForAPartThatIsAboutToBeRolledBack` and `TestAJoinedCallIsNotRefusedForWhatOnlyLooksLikeASetting` (`store/postgres`).

**Cost.** A statement over some fifty names after each of the application's transactions, and two at the vote, with no further round trip. A routine that sets something for the session is refused even if it would put it back.

**Tried.** Only to vote no after the check. The inquiry that followed found the part held, and the transaction committed.

**Still open.** Both need a `SET` that no text shows, such as one that a routine reads from a table.

- Its name is made up, like `app.tenant`, and is in neither the database's code nor any statement so far. PostgreSQL lists no such settings, and the only reset that needs no name, `RESET ALL`, leaves no trace. Without that reset a `SET LOCAL` would reach the next transaction. The subtest "named nowhere" shows it.
- The service or the server dies in the round trip between the check and the rollback, or a trigger frees the lock ([sql-42](sql-42-a-voted-part-was-rolled-back.md)).

Neither is beyond a fix. To refuse all SQL that is built as it runs would close both, but for functions in C. A row that is committed after the check, and without which nobody votes, would close the second for one more flush.
