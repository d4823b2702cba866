# lead-28001. A service whose layout was late served a backup, and a key committed twice

**Fixed.** The search of suspected wrong answers at `aeb32630` found it, after a reading of the code.

**How it showed.** With two groups, a store had lost its last second, and the packets with the layout were dropped as the service started. It was ready within 100 ms, and a retry of the lost order committed again.

**Cause.** A process starts with an empty layout, and the link keeps no order. One group's lists came first, and an empty layout has no other group to check.

**Fix.** A list is taken only once its session has delivered a layout (`takeCommits`). A new disk likewise counts a handover only with its sender's layout. The same mistake was in a layout that has only a joining group, so one with no group to check now counts as unchecked.

**Tests.** `TestNoWorkBeginsBeforeTheListOfGroupsHasCome`, `TestNoWorkBeginsOnTheWordOfAGroupThatIsJoining`, the planted bug `list-needs-no-layout`, and the model and the seeds of [the design](../who-has-the-record.md).

**Cost.** None, unless the layout is late.
