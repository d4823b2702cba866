# core-8201. A prepare that is delayed for longer than the retention can need an operator

**Open.** Found by the simulator, in about one of 400 seeds with spares. It takes no spare: five of the ten seeds that we traced had given no seat. It was never shown on real processes.

**How it showed.** A service held a part of a transaction that had been aborted long before, was told *expired*, and kept its locks for an operator. No answer was wrong.

**Cause.** It takes an epoch from before a majority's restart, whose list is doubtful, and a link that is cut for longer than the retention while its session survives. The retention was under 3 s in each seed, and is an hour by default.
Such a list is dropped as soon as every service has said that it holds nothing in the series, and only then do the floors rise past it. A prepare that arrives before the store has applied its floor is held. The tombstone can no longer show that it was aborted.

**A fix** would be to raise the floors first, and drop the list once every service has settled past it. It was not tried.

**Test.** The simulator counts it as a known bug, only in seeds with spares, whose faults are the longest. At `eab38fcd` seeds 40000004402 and 40000004535 show it.
