# old-26. With PostgreSQL, most of the full rate is refused before any fault

**Open.** A review of the record at `aeb32630` found that it was not counted as a bug.

**How it shows.** The lab's `databases-fail` has two replicas on PostgreSQL. In [the two seconds before its first fault](../runs-at-303cef1f.md), 76 and 59% of 30,000 bookings a second failed.

**Test.** None yet.
