# sql-10. A session setting slipped into a joined call, and was then undone

**How it showed.** `Run` returned nil, and one of a tenant's two rows went to another schema. The `SET` came after a comment or another statement, or was `set_config(…, 'f')`.

**Cause.** Two patterns looked only at the start of the text, and for the word `false`. The store resets all settings after each of the application's transactions, to end its `SET LOCAL`.

**Fix.** The server is made to show it (`store/postgres/settings.go`). The store resets each setting with a local one, which only masks the session's value. `PREPARE TRANSACTION` brings that value back, whatever SQL made it, and the part is then rolled back. The session may die before it has done that, so nobody votes for the part until the session has passed the check and saved its roster. Whoever recovers a part with no roster and no session rejects it, by writing the same column (`unchecked.go`). The text of statements and routines is still judged (`admit.go`), so that most such settings fail at once.

The server does not list made-up names such as `app.tenant`, so those are taken from the text. SQL that is built as it runs is therefore refused, unless it is made of literals and quoted names and values, or is marked `keelwright:trusted` (`built.go`). So is a routine in another procedural language. Such code is found however it is reached, from the server's record of dependencies (`indirect.go`). One behind a cast, a domain or a comparison counts for every statement, and a name that is filled in may be any table, or before a bracket any routine.

**Tests.** `TestAJoinedCallDoesNotLoseASessionSettingInSilence`, `TestASettingThatNoTextShowsIsObeyedOrRefused`, `TestAJoinedCallRunsBuiltSQLOnlyIfTheStoreCanReadIt`, `TestASettingIsNotLostInCodeThatIsReachedIndirectly`, `TestCodeInAGuestsSearchPathIsReadToo`, `TestNobodyVotesForAPartThatIsAboutToBeRolledBack`, `TestNobodyVotesForAPartWhoseSessionDiedBeforeItsRollback`, `TestAPartThatWasRejectedGetsNoVote` and `TestAJoinedCallIsNotRefusedForWhatOnlyLooksLikeASetting` (`store/postgres`).

**Cost.** A statement over some fifty names after each of the application's transactions, and two at the vote, with no further round trip. The vote of joined work waits for a second flush, and leaves a row until it is pruned. The summary of the catalog that each work reads takes 0.2 ms more, and 1 ms with 300 schemas. A routine that sets something for the session is refused even if it would put it back. Harmless SQL that is built from other text is refused until it is marked, and so is a statement that only might reach it.

**Tried.** Only to vote no after the check. The inquiry that followed found the part held, and the transaction committed.

**Code in C.** The store can neither read such a function nor ask the server what it set. So it is refused like other unreadable code, and so is another name for one of the server's own (`extensions.go`).
The exceptions are a function or an extension that is marked, and a list of well-known extensions. The casts and comparisons of an extension's types count only where one of those types is named or used, so its presence refuses nothing.
The test is `TestCodeInCIsRefusedOnlyWhereItIsReachedAndNotTrusted`, with the subtests "named nowhere, and used in C". The cost is that other extensions must be marked before joined SQL can use them.

The list was checked against the symbols that each library imports, in PostgreSQL 15 and PostGIS 3.3. Only these can run SQL or change a setting: `pg_trgm` sets its own, which the server lists; `postgres_fdw` sets formats and puts them back;
`pg_stat_statements` passes statements on; PostGIS runs queries of its own, as on `spatial_ref_sys`. `vector` was not at hand, and is unchecked. The server's own `query_to_xml` and `ts_stat`, and `crosstab`, are read as `EXECUTE` is.

**The mark** is its author's word that the code makes no setting for the session, resets none, and reads no custom setting. The store cannot check that, and a false mark voids the promise.
A library that hooks into the server, with no function that SQL calls, is part of the server.

**Attacked** by somebody else, who found [sql-172](sql-172-new-code-loses-a-setting.md) and [sql-173](sql-173-an-extension-borrowed-a-name.md).
