# open-31. Bookings that touched no faulty service failed beside a slow one

**No bug** at a quarter of the load. The full load has not been traced. Found by [the lab's `slow-participant`](../runs-at-b633fa1b.md#what-the-runs-showed).

**How it showed.** Over 1% of the bystanders failed in at least one second, and 15% of all bookings were refused.

**Cause.** A run at 7,500 a second, with each client as busy as before, had the same report. In its history, each of the 30,168 bookings that failed had a part in the slow service.
The lab counts such a booking as a bystander from the moment that the fault ends, but handlers that began before then are still slow, and still fill the service's limit. 167 were refused in that second, and none later.
The other refusals are those that [a slow service](../../docs/concepts/overload.md#a-slow-service) has while its limit rises.
