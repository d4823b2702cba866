# open-31. Bookings that touched no faulty service failed beside a slow one

**No bug.** Found by [the lab's `slow-participant`](../runs-at-b633fa1b.md#what-the-runs-showed).

**How it showed.** Over 1% of the bystanders failed in at least one second, and 15% of all bookings were refused.

**Cause.** A run at 7,500 a second, with each client as busy as before, had the same report. In its history, each of the 30,168 bookings that failed had a part in the slow service.
The lab counts such a booking as a bystander from the moment that the fault ends, but handlers that began before then are still slow, and still fill the service's limit. 167 were refused in that second, and none later.
The other refusals are those that [a slow service](../../docs/concepts/overload.md#a-slow-service) has while its limit rises.

**Checked** by somebody else, in the simulator at the full 30,000 a second. None of 131,961 true bystanders failed, and 78,812 of the other 108,039 did. CPU costs nothing there, and no two transactions want one lock.

**Test.** `TestASlowServiceFailsNoTransactionThatDoesNotNeedIt` (`verify/sim`) is that run at a tenth of the rate.
