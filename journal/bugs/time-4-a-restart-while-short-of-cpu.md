# time-4. After a restart, acceptors that were short of CPU duelled over every transaction

**How it showed.** Five simulated acceptors, each with a 30th to a 100th of a core, were overloaded, and a majority restarted. Locks lasted over 6 s.

**Cause.** Every acceptor was asked about every transaction, and each recovered it. A recovery went through up to four phases, and each waited for the slowest acceptor.
That one was slow because it drove the most ballots, and the others, and the closings, outbid it by timers that suited themselves.

**Fix.** In `acceptor/takeover.go` and `lag.go`:

- Recoveries are paced by the queue between the acceptors, and only 32 new transactions are let in while they are in trouble.
- When there are many, the later ranks leave them to the first for a while, and whoever decides one tells the others.
- One of many that a restart has stranded goes straight to phase 1, and asks the participants at once.
- While the group is short of CPU, timers follow its slowest member, and a closing waits for any member's recoveries. An outage no longer counts as lag.

**Tests.** `TestP4HoldsAfterARestartOfAcceptorsThatAreShortOfCPU` and `TestP4HoldsAfterEveryRestartOfAcceptorsThatAreShortOfCPU` (`verify/sim`). The slowest of the sixty cases takes 3.0 s. On 32 other seeds of the hardest cases the slowest took 3.9 s and the mean 2.2 s; before, 32 took 5.7 s and 3.4 s.

**Cost.** A starved group refuses more while it recovers. With 32 or more stranded by a restart, one that its client would have submitted again in a moment may be aborted. A recovery sends each other acceptor one more message. No code keeps P4 with no CPU at all.

**What failed.** A fixed pace let one credential starve the others. A bound on the recoveries that have yet to hear from a majority changed nothing, and nor did admitting less new work. With the participants asked at once, a late member's first answer restarted ballots too soon, and one seed in 48 took 5.1 s. They now get their turn first.
