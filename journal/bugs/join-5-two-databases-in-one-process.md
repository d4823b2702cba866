# join-5. A process that opened two databases committed one key twice

**How it showed.** Two calls of `OpenDB` took the one profile in the environment. Of 40 tries with one key, two were told that they were the first.

**Cause and fix.** Those of [part-1](part-1-two-stores-under-one-name.md). Only one database is given the name. The other's service stops, logs why, and returns `ErrWrongStore` from `Wait` and `Close`.

**Test.** `TestAKeyCommitsOnceThoughItsServiceHasOpenedASecondDatabase` (`verify/e2e/middleware`).

**Cost.** As for part-1. On the very first start either database may get the name.
