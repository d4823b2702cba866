# time-200. One slow answer made locks wait for seconds on a frozen disk

**Fixed.**

**How it showed.** One acceptor had a frozen disk, or passed only small packets, while another restarted. Locks lasted 5.2 to 6.8 s.

**Cause.** An open ballot needs every acceptor, and its leader gave the last one four times the worst lag of late before it let the services stand in. That lag is up to a second,
and is remembered for 24 times as long. So one slow answer from the member that had restarted made the wait nearly four seconds.

**Fix.** The wait is also bounded by the majority's latest lag and one slow sync, of 650 ms (`stragglerWait`, in `acceptor/guess.go`).

**Test.** `TestOneSlowAnswerDoesNotProlongTheWaitForAFrozenDisk` (`internal/protocol`). Two earlier versions passed without the fix. They had the slow answer before the transaction began, and the same lag then
brought its vote deadline forward by as much as it added. It has to come while the votes are awaited. The runs with real processes that first showed this were not repeated.

**Cost.** An acceptor that is more than 650 ms behind the majority now costs a second ballot, where it was waited for.
