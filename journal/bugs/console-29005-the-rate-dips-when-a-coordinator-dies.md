# console-29005. The console's rate of commits dips when a coordinator dies

**Open.** Found by a trial of the console in a browser at `aeb32630`.

**How it showed.** The coordinator was killed at a steady three commits a second, of which none failed. The page showed 1.6, which rose to 3 over 12 s.

**Cause.** The rate over ten seconds leaves out every commit of an acceptor that no longer answers (`since`, in `rates.go`).

**Test.** `TestTheRateOfCommitsIsSteadyThroughAFailover` (`internal/ops/console`), which is expected to fail.
