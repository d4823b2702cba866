# sql-10. A session setting slipped into a joined call, and was then undone

**Partly open.**

**How it showed.** `Run` returned nil, and one of a tenant's two rows went to another schema. The `SET` came after a comment or another statement, or was `set_config(…, 'f')`.

**Cause.** Two patterns looked only at the start of the text, and for the word `false`. The store resets all settings after each of the application's transactions, to end its `SET LOCAL`.

**Fix.** The server is made to show it (`store/postgres/settings.go`). The store resets each setting with a local one, which only masks the session's value. `PREPARE TRANSACTION` brings that value back, whatever SQL made it, and the part is then rolled back. The session may die before it has done that, so nobody votes for the part until the session has passed the check and saved its roster. Whoever recovers a part with no roster and no session rejects it, by writing the same column (`unchecked.go`). The text of statements and routines is still judged (`admit.go`), so that most such settings fail at once.

The server does not list made-up names such as `app.tenant`, so those are taken from the text. SQL that is built as it runs is therefore refused, unless it is made of literals and quoted names and values, or is marked `keelwright:trusted` (`built.go`). So is a routine in another procedural language. Such code is found however it is reached, from the server's record of dependencies (`indirect.go`). One behind a cast, a domain or a comparison counts for every statement, and a name that is filled in may be any table, or before a bracket any routine.

**Tests.** `TestAJoinedCallDoesNotLoseASessionSettingInSilence`, `TestASettingThatNoTextShowsIsObeyedOrRefused`, `TestAJoinedCallRunsBuiltSQLOnlyIfTheStoreCanReadIt`, `TestASettingIsNotLostInCodeThatIsReachedIndirectly`, `TestCodeInAGuestsSearchPathIsReadToo`, `TestNobodyVotesForAPartThatIsAboutToBeRolledBack`, `TestNobodyVotesForAPartWhoseSessionDiedBeforeItsRollback`, `TestAPartThatWasRejectedGetsNoVote` and `TestAJoinedCallIsNotRefusedForWhatOnlyLooksLikeASetting` (`store/postgres`).

**Cost.** A statement over some fifty names after each of the application's transactions, and two at the vote, with no further round trip. The vote of joined work waits for a second flush, and leaves a row until it is pruned. The summary of the catalog that each work reads takes 0.2 ms more, and 1 ms with 300 schemas. A routine that sets something for the session is refused even if it would put it back. Harmless SQL that is built from other text is refused until it is marked, and so is a statement that only might reach it.

**Tried.** Only to vote no after the check. The inquiry that followed found the part held, and the transaction committed.

**Still open.** A function in C can make a setting with a made-up name, or run SQL that does. That is lost if the name is in no text before the setting is reset. The subtest "named nowhere, and used in C" shows it.

The store can neither read such a function nor ask the server what it set. `pg_stat_xact_user_functions` would say only that it ran. The one fix left is to refuse every function in C until it is marked, and so `pgcrypto`, `pg_trgm` and PostGIS. That was not done. The server's own `query_to_xml` and `ts_stat`, and `crosstab`, are read as `EXECUTE` is.
