# open-30. Work behind an agent was open for more than three seconds

**Open.** Found by [the audit's `libraries-agents`](../audit-findings.md#findings), with seed 4042945068 at aa30f26.

**How it showed.** The work was open for 3.27 s, while a sync took 1.2 s.

**Cause.** It was not traced. From outside, work that is being prepared still looks open, so the lease may have been kept.

**Test.** It has no marked test. Only that run of the audit has shown it, and nobody has tried to repeat it with a slow sync.
