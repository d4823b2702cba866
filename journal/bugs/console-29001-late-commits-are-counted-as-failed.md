# console-29001. The console counts a late commit as failed too

**Open.** Found by a trial of the console in a browser at `aeb32630`.

**How it showed.** A handler took 700 ms, and a keyed `Exec` with a deadline of 400 ms was sent twice a second. The overview had 2 committed and 2 failed, though every row said committed.

**Cause,** by reading. The rate of failures includes work whose outcome its client did not learn (`rates.go`).

**Test.** None yet.
