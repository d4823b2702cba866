# core-3103. A move that lost nothing gave a ledger's consumer an entry twice

**Open.** No entry comes twice now, but a second consumer can skip some if the store that moves is a backup. `TestOneConsumersReadingMakesNoOtherSkipAnEntryAfterAMove` (`store/embedded`) shows that. The attempt to break the fix of [part-1102](part-1102-updates-before-the-word-reuse-indexes.md), which caused it, found it.

**How it showed.** A program recorded an entry before it served, and its consumer read that. The store then joined another cluster. The consumer got `ErrLedgerLost`, and the same entry under a new index.

**Cause.** A move renumbered every entry since `Open`, as a word does.

**Fix.** A move leaves alone those that a consumer has come to from before them. If the store is a backup after all, a second consumer that was not moved back can then skip just those. Its position is one that the first has rightly been given, so the two cannot be told apart.

**Test.** `TestAMoveGivesNoEntryTwice`.

**Cost.** A note in the log for each reading before the store has been checked.
