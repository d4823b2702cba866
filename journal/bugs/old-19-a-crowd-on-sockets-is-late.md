# old-19. The audit's crowds have late answers

**Open.** A review of the record at `aeb32630` found that it was not counted as a bug.

**How it shows.** `crowd-sockets-steps-6` has failed each recorded run since `3970b333` (seeds 983900239 and 3966156730), with answers of up to 6.3 s. Eight cores are probably too few, [which was not shown](../promises-at-159c790f.md).
`crowd-5` (seed 1345131075) once waited 30 s in vain for its missing lists, like [record-13003](record-13003-an-epoch-did-not-catch-up-in-time.md). [The audit's record](../audit-findings.md) has that run.

**Test.** None yet.
