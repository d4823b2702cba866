# open-40. While a release starts thousands of processes, much work is refused

**Open.** Found in [the work on large fleets](../thousands-of-processes.md#what-is-left).

**How it showed.** A fleet of 16,000 processes doubled within eight seconds, and 39% of those seconds' bookings were refused as *busy*.

**Cause.** For each newcomer, every replica of its service is sent a whole board. No fix has been tried.

**Test.** It has no marked test. Only that run, with tens of thousands of processes, has shown it.
