# ops-1004. `status` exited with 0 while every transaction was refused

**Fixed.** Found by the outside search of the operator's tools.

**How it showed.** While a group retired, its successor lost its majority. `status` passed, since the retiring group's acceptors were serving.

**Cause.** An acceptor serves whenever it can decide, but takes new transactions only if its group is active.

**Fix.** The exit status counts only acceptors of active groups. The metric `keelwright_group_stage` gives the stage. `/readyz` and `keelwright_serving` keep their values, and their descriptions are corrected: they pace restarts, and a joining group that was never ready could not be rolled out.

**Test.** `TestStatusFailsUnlessAnActiveGroupServes` (`cmd/keelwright`).

**Cost.** A scrape takes one more turn of the acceptor.
