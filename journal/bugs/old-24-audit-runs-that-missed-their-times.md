# old-24. Runs of the audit missed their times on crowded cores

**Open.** A review of the record at `aeb32630` found that it was not counted as a bug.

**How it shows.** At `b06517f2`, [14 of 26 scenarios failed](../recorded-runs-since-832a2110.md), mostly on time, with five at once on four cores. Not every wait was traced. [Another search](../search-of-the-core-since-3970b333.md) had four runs with refusals or answers just over five seconds, which were not traced either.

**Test.** None yet.
