# console-29001. The console counts a late commit as failed too

**Open.** Found by a trial of the console in a browser at `aeb32630`.

**How it showed.** A handler took 700 ms, and a keyed `Exec` with a deadline of 400 ms was sent twice a second. The overview had 2 committed and 2 failed, though every row said committed.

**Cause.** A client counts all work that it was not told had committed as given up (`endWork`), and the console shows that count as failures.

**Test.** `TestALateCommitIsNotCountedAsFailed` (`internal/ops/console`), which is expected to fail.
