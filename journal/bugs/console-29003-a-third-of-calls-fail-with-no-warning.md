# console-29003. The console gives no warning of a handler that fails a third of its calls

**Open.** Found by a trial of the console in a browser at `aeb32630`.

**How it showed.** A handler failed 35% of its calls. The page said "Healthy", and that nothing needed attention.

**Cause,** by reading. A service is named only once most of its work fails (`failing.go`).

**Test.** `TestAServiceWhoseHandlerFailsIsNotCalledHealthy` (`internal/ops/console`), which is expected to fail.
