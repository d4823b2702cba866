# old-22. A running service was called unreachable, and a series outlived a restart

**Open.** A review of the record at `aeb32630` found that it was not counted as a bug.

**How it shows.** In `sql-unplugged` (seed 2233198218), refusals called a starved service unreachable for 0.7 s. In `queued-restarts` (seed 2671145878), a series stayed in use for 2 s after a restart. [The audit's record](../audit-findings.md) has both, and neither is traced.

**Test.** None yet.
