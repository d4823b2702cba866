# lang-2107. A library could not tell a reused key from a lost answer

**Partly open:** a loop that does not look at the new error still never ends. The check of the libraries' fixes found it. The guide's loop tried such a request for ever.

**Cause.** Both are `unknown`, since any other kind says that the key is free.

**Fix.** The error has `keyReused`. An older program's loop cannot be ended safely, so it must look at that.

**Test.** "another request under a used key", in `client.test.mts`. `TestARetryLoopEndsThoughItsKeyWasUsedForAnotherRequest` (`keelwrighttest`) has the older loop, and is expected to fail.

**Cost.** None.
