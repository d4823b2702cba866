# sql-10. A session setting slipped into a joined call, and was then undone

**Partly open.**

**How it showed.** `Run` returned nil, and one of a tenant's two rows went to another schema. The `SET` came after a comment or another statement, or was `set_config(…, 'f')`.

**Cause.** Two patterns looked only at the start of the text, and for the word `false`. The store resets all settings after each of the application's transactions, to end its `SET LOCAL`.

**Fix.** The text is split into tokens as the server would (`store/internal/sqlwork/tokens.go`), and every statement is judged. So are `DO` blocks, `UPDATE pg_settings`, the routines that a statement calls and the triggers of the tables that it writes, whose text comes from the catalog. Writes are followed through views, partitions and foreign keys, and the strings that a routine joins for `EXECUTE` are judged as SQL. `set_config` is allowed only with a literal true.

**Tests.** `TestAJoinedCallDoesNotLoseASessionSettingInSilence` and `TestAJoinedCallIsNotRefusedForWhatOnlyLooksLikeASetting` (`store/postgres`).

**Cost.** A statement that has the letters "set" is scanned. A routine that sets something for the session is refused even if it would put it back.

**Still open.** SQL that a routine is given as an argument or reads from a table, and a trigger or view outside the store's `search_path`. The subtest "given" shows it. Asking the server does not help: until a transaction ends, nothing shows whether a setting is for it or for the session, and routines that use `SET LOCAL` must go on working.
