# open-12. A write with a kept `Outside` context outlasts an abort

**Open.** [The search for lost contexts](../lost-context.md#what-is-left) left it. So does one with another request's context, or by a driver that Keelwright was never given.

**Cause.** Each looks exactly like background work. A refusal now fails every try that it can name, and these name none.

**What a fix needs.** In Go, `Outside` could take a function, so that its context cannot be kept. That would change every program, and has not been tried.

**Test.** `TestAKeptOutsideContextCannotWriteForATry`, which is marked.
