# open-31. Bookings that touched no faulty service failed beside a slow one

**Open.** Found by [the lab's `slow-participant`](../runs-at-b633fa1b.md#what-the-runs-showed).

**How it showed.** Over 1% of those bookings failed in at least one second, and 15% of all bookings were refused.

**Cause.** It is not known. Nobody has looked at which second that was.

**Test.** It has no marked test, since it has shown only under the lab's full load, in `scenarios/slow-participant.toml`.
