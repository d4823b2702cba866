# check-3. A lookup takes just over five seconds, behind thousands that can have no answer

**Open.**

**How it showed.** At the end of the audit's `force`, one client looks up about 8,000 ids whose disks were all lost, and then later ones. Up to three of those, which had reached no service, were answered after 5.00 s. That was so in two runs of two (seeds 811515052 and 917780806), and in none of three at df0bf7a. No lock waited.

**Cause.** Not found. The times are too alike for a busy machine, and suggest a timer.

**Test.** Only that scenario.
