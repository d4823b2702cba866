# time-200. One slow answer made locks wait for seconds on a frozen disk

**Fixed.**

**How it showed.** One acceptor had a frozen disk, or passed only small packets, while another restarted. Locks lasted 5.2 to 6.8 s.

**Cause.** An open ballot needs every acceptor, and its leader gave the last one four times the worst lag of late before it let the services stand in. That lag is up to a second,
and is remembered for 24 times as long. So one slow answer from the member that had restarted made the wait nearly four seconds.

**Fix.** For a member whose disk has been stalled for a second, or whose link is suspected or a second behind, the wait is bounded by the majority's latest lag and 650 ms (`stragglerWait`, in `acceptor/guess.go`).

**Tried.** The same bound for every member (`12eec8bc`). On disks that are merely slow a second ballot then took longer than the wait had: five seeds of `TestP4HoldsOnSlowDisksWhenAHandlerHangs` took up to 5.5 s, and one with long, lossy links was late too. To apply it as soon as a disk stalls still left three of the five late.

**Test.** `TestOneSlowAnswerDoesNotProlongTheWaitForAFrozenDisk` (`internal/protocol`). Two earlier versions passed without the fix. They had the slow answer before the transaction began, and the same lag then
brought its vote deadline forward by as much as it added. It has to come while the votes are awaited. The runs that first showed this were not repeated, and no test has the link that passes only small packets.

**Cost.** A member that seemed stuck, and was about to answer, now costs a second ballot, where it was waited for.
