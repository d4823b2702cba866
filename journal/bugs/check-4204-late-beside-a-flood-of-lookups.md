# check-4204. Beside a client's flood of lookups, other work is refused and a lock is late

**Open.** Found by repeated runs of the audit's `vandal` (seed 1). No answer was wrong.

**How it showed.** Twice, both times on starved cores. In one run nine honest calls were refused as busy. In another, an acceptor was killed 0.3 s before a service voted at the deadline. The stores were then asked five times in 1.7 s, and the locks lasted 5.02 s.

**Cause.** Not traced. We do not know whether it takes the flood, or only the shortage of CPU. We first counted it as [open-20](open-20-invented-transactions-shut-others-out.md), which was wrong: that is about a service's questions, to which work gives way.

**Not yet tried.** To run the same load on the same cores without the flood.

**Test.** Only that scenario. Its marks cover those two symptoms while a process queues for a processor for over a second in each, and no wait of 6 s or more.
