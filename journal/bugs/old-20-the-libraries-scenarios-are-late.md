# old-20. The audit's scenarios of the libraries failed on time

**Open.** A review of the record at `aeb32630` found that it was not counted as a bug.

**How it shows.** The `libraries-…` scenarios that failed on time at `a8d63392` have not passed at their full load since. [The audit's record](../audit-findings.md) names them.

**Test.** None yet.
