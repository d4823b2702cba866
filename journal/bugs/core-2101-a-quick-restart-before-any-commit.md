# core-2101. A quick restart on a backup went unchecked until the agent had seen a commit

**Fixed.**

**How it showed.** An attack on the fix of [guard-1003](guard-1003-a-service-restarted-without-its-volume.md) restarted the service within a tenth of a second, beside a new agent. Twenty bays were sold twice.

**Cause.** No call had failed, and there was no commit to ask for.

**Fix.** A new connection is asked for the last mark too, which is written before any work.

**Test.** `TestAServiceThatRestartsOnOtherDataIsCheckedBeforeItGetsWork`.

**Cost.** One more call for each new connection.
