# lang-75. Resets in other spellings still gave the agent's value

**How it showed.** SQL with no mark gave `DateStyle` the word `default`: with Unicode escapes, as a second value that was filled in, under a computed name, or in a routine's `SET` clause. Or it reset `session_authorization`, which resets the role, and then set the role again.
Or `concat` skipped a quoted null, and appended `DEFAULT`. The statement went on with the agent's value, and committed.

**Cause.** [lang-70](lang-70-more-resets-passed-for-values.md) looked for the word only in the first value of a setting that was named, and nothing read a routine's clause.

**Fix.** A change that may reach `DateStyle` or the role counts as a reset unless all of its value is seen, and lacks `default` or `none` (`Change.MayReset`). So does a routine's clause with that word, a reset of `session_authorization`, and a value that `concat` could skip.

**Test.** `TestAResetInAnotherSpellingDoesNotGetTheAgentsSetting` (`internal/agent`). Over forty spellings were compared with the server by hand, and the others were refused or gave its answer.

**Cost.** If the pool has its own role or `DateStyle`, a routine cannot give that a computed value. Nor can it give one to a computed name, unless that begins as a custom one does, such as `'app.' || name`.

Somebody else has compared some thirty ordinary statements and seventeen more resets with the server. None of the former was refused. One reset got through, which is [lang-80](lang-80-a-value-between-quotes-hid-a-reset.md).
