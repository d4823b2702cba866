# console-29006. The console blames a healthy service for a lost majority

**Open.** Found by a trial of the console in a browser at `aeb32630`.

**How it showed.** Two acceptors of three were killed under load. Beside its advice about the majority, the page said that a healthy service "fails most of its work".

**Cause.** A try that is under way when the majority goes is recorded as a time-out at its service, and `findFailures` counts that against the service.

**Test.** `TestAServiceIsNotBlamedForALostMajority` (`internal/ops/console`), which is expected to fail.
