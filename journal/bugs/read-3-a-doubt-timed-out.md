# read-3. A store that was known to lack a voted part worked after two seconds

**Fixed.**

**How it showed.** The design review held back that part's outcome.

**Cause.** It may take the store's own veto to learn of an abort, so the wait had to end, and its end allowed everything.

**Fix.** After the wait a process may only finish; see [the rule](../checking-a-store.md), which has the cost.

**Tests.** `TestNoWorkBeginsWhileALackedPartMayHaveCommitted`, and the planted bug `doubts-let-work-begin`. On real processes the backup now gets no work. That script then stops short, since it expects the original to start with no word, which is [part-1101](part-1101-a-waiting-backup-displaces-its-original.md).
