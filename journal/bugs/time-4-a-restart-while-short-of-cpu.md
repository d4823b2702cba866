# time-4. After a restart, acceptors that were short of CPU duelled over every transaction

**Partly open.** About one such restart in fifty still misses P4, where nine in sixty did.

**How it showed.** Five simulated acceptors, each with a 30th to a 100th of a core, were overloaded, and a majority restarted. Locks lasted over 6 s.

**Cause.** Every acceptor that was asked began all its recoveries at once, and went on admitting new work. Closings then outbid ballots that were about to finish.

**Fix.** In `acceptor/takeover.go`, recoveries are paced by the queue between the acceptors, and a rival is probed no faster than it answers. Only 32 new transactions are let in while recoveries are in trouble, and closings wait longer. time-1's fix helps too.

**Tests.** All sixty cases of `TestP4HoldsAfterARestartOfAcceptorsThatAreShortOfCPU` (`verify/sim`) pass. Of 36 runs of the hardest cases with other seeds, one missed, with a call that waited for 6 s. `TestP4HoldsAfterEveryRestartOfAcceptorsThatAreShortOfCPU` keeps it, marked.

**Cost.** A starved group refuses more while it recovers.

**What failed.** A fixed pace let one credential starve the others. Dropping the slower pace of the later ranks after two seconds made another case miss.

**Left to try.** In the run that misses, one acceptor begins 700 recoveries before its new links have shown any queue, and the others then defer to it. A bound on the recoveries that have yet to hear from a majority would need no measurement, but must not slow a group on slow disks. No code keeps P4 with no CPU at all.
