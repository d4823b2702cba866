# lang-70. More built SQL, and two words in quotes, still hid a reset

**How it showed.** A trusted routine appended `app.zone TO DEFAULT` to `SET LOCAL`, or `TO DEFAULT` to a name, or gave `local` to `SET LOCAL TIME ZONE %I`. Or any SQL set `DateStyle` to `'default'`. The transaction went on with the agent's value, and committed.
A routine that quoted `split_part(pair, '=', 2)` was refused for no reason.

**Cause.** [lang-62](lang-62-two-more-resets-passed-for-values.md) knew only some of the places where a value can be appended, and took any `'='` for one. `quote_ident` leaves `local` bare, and `DateStyle` reads its own value.

**Fix.** Each of those counts as a possible reset, and a string that a number follows does not (`store/internal/sqlwork/changes.go`).

**Test.** More cases in `TestAResetIsNotTakenForAValueThatWasChosen` (`internal/agent`).

**Cost.** If the pool has its own `DateStyle`, a routine cannot give it a computed value. If it has its own time zone, a computed one needs `%L` or `quote_literal` after `TIME ZONE`.

Somebody else has tried to break it, and found [lang-75](lang-75-resets-in-other-spellings.md).
