# sql-2206. A vertical tab hid `LOCK IN SHARE MODE`

**Fixed.** Found by the attack on the last fixes of databases.

**How it showed.** With one before `MODE`, and a backslash elsewhere, the statement was not refused, and its lock ended at the vote.

**Cause.** sql-2106's fix matched the words with Go's `\s`, which is narrower than the server's idea of space.

**Fix.** Both patterns for shared locks use the server's.

**Test.** `TestATraitIsFoundHoweverItsWordsAreSpelled` (`store/mysql`).

**Cost.** None.
