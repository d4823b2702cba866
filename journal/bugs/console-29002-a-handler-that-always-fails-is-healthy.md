# console-29002. The console calls a service healthy though its handler always fails

**Open.** Found by a trial of the console in a browser at `aeb32630`.

**How it showed.** A service that also kept keys for other work was "Healthy" after 28 failures of 28. With thin traffic it was so for 10 s in every 20, and with a step that hung, from 10 s after the last time-out.

**Cause,** by reading. `failing.go` counts votes for which no handler ran, and forgets failures although nothing has succeeded since.

**Test.** `TestAServiceWhoseHandlerFailsIsNotCalledHealthy` (`internal/ops/console`), which is expected to fail. It shows the case of thin traffic.
