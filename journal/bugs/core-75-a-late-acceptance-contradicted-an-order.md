# core-75. A late acceptance told a client *committed* after an operator had forced an abort

**How it showed.** In seed 92 of `TestRandomSchedules` with many empty disks, after a change to the floors. On the direct path a client had one member's acceptance, and the second waited for a slow sync.
The other two disks were lost, and an operator forced an abort. The sync then ended, and the client counted a majority.

**Cause.** A member that has promised an operator's ballot abandons its own, but still sent the direct acceptance that had been waiting.

**Fix.** It no longer does (`report`, in `acceptor/gather.go`).

**Test.** `TestAnAcceptanceThatIsLateDoesNotContradictAnOrder` (`internal/protocol`).

**Cost.** None. An answer that had left before `force` can still arrive after it, and is one of those that a client may have been told before.
