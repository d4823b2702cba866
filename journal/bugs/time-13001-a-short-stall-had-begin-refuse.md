# time-13001. After a short stall, `Begin` refused at once

**Partly open,** as its end says, and no marked test shows that part yet. [The audit](../audit-findings.md#part-of-the-audit-at-a8d63392) found it, in `restored-store-4` (seed 968130831) and `old-and-empty-6` (seed 415705426). The fix of [time-8101](time-8101-saved-transactions-came-in-waves.md) had caused it.

**How it showed.** Answers were slow for half a second, on a busy machine. `Begin` then said *busy* within microseconds, to callers that would have waited a second. That breaks L4.

**Cause.** A stall fills a coordinator for a moment. If it sent back one saved transaction, the client took that for an overload. It also cut its window to what was in flight, so the window was full at once.
The record does not show that message. But no call had waited for half a second, and `Begin`'s other reasons take one or two.

**Fix.** Such a refusal counts only if the coordinator has been full for a second, or 128 transactions are in the client's line.

These are 32 seeds of time-8101's four clients, at over ten times the capacity.

| a coordinator's refusal counts | seeds that miss P4 |
| --- | --: |
| always, as before | 1 |
| if it has been full for a second | 9 |
| if 512 are in line | 10 |
| if 256 are in line | 2 |
| if 128 are in line | 1 |
| **if it has been full for a second, or 128 are in line** | 1 |

The second alone was our first guess, and comes too late, since what is begun in that second takes ten to decide. It stays for a fleet of small clients, whose lines are never long. That case was not measured.

**Test.** `TestBeginIsNotRefusedForACoordinatorThatAStallHasFilled` (`protocol/client`).

**What remains.** A client that is busy enough to queue 128 transactions within a stall can still have `Begin` refused, if a coordinator sends back one that was saved.
