# record-4. A slow but healthy service had nearly everything refused

**How it showed.** In the lab, a service that took 2 s for a minute had 83 to 94% of its transactions refused. Its limit kept rising, and then falling to a tenth.

**Cause.** A limit took its quickest answer for the time with no queue. When a transaction changes coordinator, its service has already begun, so the vote comes early. After one such vote every ordinary one counted as late.

**Fix.** Slow work is taken to have become quicker only after eight quicker answers close together, and then as quick as their median (`learnUnloaded`, in `flow/limit.go`). The votes of a transaction that was submitted again never count as quicker.

**Tests.** `TestAQuickAnswerDoesNotCostASlowServiceItsLimit` and its counterpart `TestAServiceThatIsQuickAgainIsHeldToThat` (`internal/protocol/flow`).
In the lab, on four cores at 1,500 bookings a second, none failed from 17 s into the fault, and at most 205 were in doubt.
At 4,000 a second, which uses those cores up, 86,527 failed before and 41,190 after. The limit had risen after 29 s, but bursts of refusals of up to five seconds followed, which we did not trace. At most 1,335 were in doubt, against 499.

**Cost.** None. The limit still rises by only 60% in the time of two answers, so the first half minute has refusals. We left that: a quicker rise would take a service that is really full past the vote deadline.

**What failed.** Asking for 16 quicker answers in a row. With a mix of short and long tries, the gate then took the long ones for normal.
