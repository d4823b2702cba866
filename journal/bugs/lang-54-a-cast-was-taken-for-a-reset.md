# lang-54. A value in a cast was refused as a reset

**How it showed.** On a connection with a setting of its own, `set_config('app.zone', CAST($1 AS text), true)` was refused. So were `::character varying`, `::varchar(30)` and `5::text`, and a cast round the name of any setting.

**Cause.** [lang-34](lang-34-reset-in-a-routine.md)'s fix took whatever it did not know for a computed null, and the only cast that it knew was `::` with one word.

**Fix.** It knows those too (`literal`, in `store/internal/sqlwork/changes.go`).

**Test.** `TestAValueInACastIsNotTakenForAReset` (`internal/agent`).

**Cost.** None.

Somebody else has tried to break it, and found [lang-62](lang-62-two-more-resets-passed-for-values.md).
