# sql-97. With `standard_conforming_strings` off, a backslash hid code

**How it showed.** With that setting off, a joined call ran an `EXECUTE` that stood between `'a\''` and `'\''`. Such SQL can make a setting that no text names ([sql-10](sql-10-a-session-setting-slips-in.md)).

**Cause.** The store reads only standard strings, so it took the code for the inside of one.

**Fix.** While the setting is off, or if the statement or a routine names it, joined SQL that has a backslash or reaches a routine with one is refused (`refuseBackslash`, in `store/postgres/built.go`).

**Test.** `TestAJoinedCallRunsNoBuiltSQLBehindABackslash` (`store/postgres`).

**Cost.** With the setting off, harmless backslashes are refused too, unless the code is marked `keelwright:trusted`. It is on by default.
