# old-27. Calls are refused in bursts with no fault, and two waits have grown

**Open.** A review of the record at `aeb32630` found that it was not counted as a bug.

**How it shows.** In [recorded runs](../recorded-runs-since-832a2110.md) on shared cores, bursts of up to 209 calls were refused as *busy* with no fault. The time to settle after a cold start rose from 0.85 s to 1.5. In [other runs](../resting-hold.md), a dead coordinator's return cost up to 366 ms. None of these is traced.

**Test.** None yet.
