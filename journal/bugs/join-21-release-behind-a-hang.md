# join-21. A service that stopped could still leave work open, behind a job that hung

**How it showed.** Found while trying to break the fix of join-9. A service's last turn queued a release behind a handler that hung, and the release never ran.

**Cause.** Only a turn replaces a worker that is stuck, and there are none after the stop. The work had left the table, so nothing else would discard it.

**Fix.** `Pool.Wait` gives each job that is left a worker of its own.

**Tests.** `TestAJobBehindOneThatHangsStillRunsOnceSupervisionHasEnded` (`internal/workerpool`).

**Cost.** None.
