# core-73. A group could retire by handing its findings to a successor that had itself retired

**How it showed.** In an attack on [core-53](core-53-a-retired-group-tells-an-overruled-abort.md)'s fix, with every disk whole. All of group 0 had agreed to commit a disputed abort, and it began to retire into group 1.
Group 1 retired into group 2, but that news was slow to reach group 0. Group 2 then told a client *aborted*, while group 0 had a service apply its part.

**Cause.** A successor acknowledged lists only while it was active, but findings at any time. So group 0 retired on a receipt for agreements that were no part of group 1's own handover.

**Fix.** A group that is retiring takes no findings from an older one (`fromOutsider`, in `acceptor/growth.go`). The sender hears of the next successor, and gives them to that.

**Tests.** `TestASuccessorKeepsToWhatAGroupBeforeItsPredecessorAgreed` (`internal/protocol`), and the planted bug `retired-successor-takes-findings`. The model has only two groups, and assumes this rule.

**Cost.** None.
