# record-4. A slow but healthy service had nearly everything refused

**How it showed.** In the lab, a service that took 2 s for a minute had 83 to 94% of its transactions refused. Its limit kept rising, and then falling to a tenth.

**Cause.** A limit took its quickest answer for the time with no queue. When a transaction changes coordinator, its service has already begun, so the vote comes early. After one such vote every ordinary one counted as late.

**Fix.** Slow work is taken to have become quicker only after eight quicker answers close together, and then as quick as their median (`learnUnloaded`, in `flow/limit.go`). The votes of a transaction that was submitted again never count as quicker.

**Tests.** `TestAQuickAnswerDoesNotCostASlowServiceItsLimit` and its counterpart `TestAServiceThatIsQuickAgainIsHeldToThat` (`internal/protocol/flow`).
In the lab, on four cores at 4,000 bookings a second, 86,527 bookings failed before and 29,756 after. None failed from 29 s into the fault until its last three seconds, when 617 did; those cores were nearly used up.
At most 633 were in doubt during the fault, against 499, and 1,769 as it ended.

**Cost.** None. The limit still rises by only 60% in the time of two answers, so the first half minute has refusals. We left that: a quicker rise would take a service that is really full past the vote deadline.

**What failed.** Asking for 16 quicker answers in a row. With a mix of short and long tries, the gate then took the long ones for normal.
