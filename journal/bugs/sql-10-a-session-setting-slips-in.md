# sql-10. A session setting slipped into a joined call, and was then undone

**Partly open.**

**How it showed.** `Run` returned nil, and one of a tenant's two rows went to another schema. The `SET` came after a comment or another statement, or was `set_config(…, 'f')`.

**Cause.** Two patterns looked only at the start of the text, and for the word `false`. The store resets all settings after each of the application's transactions, to end its `SET LOCAL`.

**Fix.** The server is made to show it (`store/postgres/settings.go`). The store resets each setting with a local one, which only masks the session's value. `PREPARE TRANSACTION` brings that value back, whatever SQL made it, and the part is then rolled back. Until that check ends the session has an advisory lock, and no inspection votes for the part. The text of statements and routines is still judged (`admit.go`), so that most such settings fail at once.

The server does not list made-up names such as `app.tenant`, so those are taken from the text. SQL that is built as it runs is therefore refused, unless it is made of literals and quoted names and values, or is marked `keelwright:trusted` (`built.go`). So is a routine in another procedural language.

**Tests.** `TestAJoinedCallDoesNotLoseASessionSettingInSilence`, `TestASettingThatNoTextShowsIsObeyedOrRefused`, `TestAJoinedCallRunsBuiltSQLOnlyIfTheStoreCanReadIt`, `TestNobodyVotesForAPartThatIsAboutToBeRolledBack` and `TestAJoinedCallIsNotRefusedForWhatOnlyLooksLikeASetting` (`store/postgres`).

**Cost.** A statement over some fifty names after each of the application's transactions, and two at the vote, with no further round trip. A routine that sets something for the session is refused even if it would put it back. Harmless SQL that is built from other text is refused until it is marked.

**Tried.** Only to vote no after the check. The inquiry that followed found the part held, and the transaction committed.

**Still open.** Code that the store does not refuse can still make a `SET`: a function in C, or a routine that is reached with no mention of its name, as through an operator, a cast, a default, a policy, a name given to `%I`, or a trigger on a table outside the search path. That is lost in two cases.

- Its name is made up, and is in no text before the setting is reset. The subtest "named nowhere, and reached by an operator" shows it.
- The service or the server dies in the round trip between the check and the rollback, or a trigger frees the lock ([sql-42](sql-42-a-voted-part-was-rolled-back.md)). This has no test of its own.

**Next steps.** For the first, ask the server which routines ran, in `pg_stat_xact_user_functions`, and vote no if one is refused. That needs `track_functions`, which only a superuser can set. For the second, commit a row after the check, without which nobody votes, for one more flush.
