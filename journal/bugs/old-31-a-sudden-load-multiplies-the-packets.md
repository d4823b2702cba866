# old-31. With thousands of SQL replicas, a sudden load multiplies the packets

**Open.** A review of the record at `aeb32630` found that it was not counted as a bug.

**How it shows.** A load that steps from nothing to the full rate finds every process showing its first part itself. Once votes wait half a second, every service shows its parts anyway, which keeps the queue long. [At full size](../home-groups.md#a-collapse-that-remains) that halved the rate. It did not happen when the rate rose in three steps.

**Test.** None yet.
