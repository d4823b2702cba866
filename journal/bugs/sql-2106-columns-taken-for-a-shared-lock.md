# sql-2106. A handler that named the columns `mode` and `share` was refused as taking a shared lock

**Fixed.** The attempt to break the fix of [limit-10](limit-10-a-handlers-locks-end-early.md) found it, and no release had it.

**Cause.** That fix used the test for joined calls, which looks for the two words in any order.

**Fix.** A handler or a step is refused only if the words are adjacent, or have a comment between them, and `LOCK` is there too. It costs nothing.

**Test.** `TestATraitIsFoundHoweverItsWordsAreSpelled`.
