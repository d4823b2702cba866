# core-3103. A move that lost nothing gave a ledger's consumer an entry twice

**Fixed.** The attempt to break the fix of [part-1102](part-1102-updates-before-the-word-reuse-indexes.md), which caused it, found it.

**How it showed.** A program recorded an entry before it served, and its consumer read that. The store then joined another cluster. The consumer got `ErrLedgerLost`, and the same entry under a new index.

**Cause.** A move renumbered every entry since `Open`, as a word does.

**Fix.** A move leaves alone those that a consumer has come to from before them. That alone let a second consumer skip them if the store was a backup, and no store can tell which it is:

1. A store has one entry, and is opened. It records a second, which a consumer reads. After the move, that consumer asks for position 3, and must get no error.
2. The same files are a backup, whose original gave another consumer a second entry. The same calls follow. That other consumer asks for position 3, and must get an error.

The new cluster knows neither past. But every move is refused until an operator gives a setting, so the refusal now asks. If the setting ends in `/backup`, the move renumbers as a word does.

**Tests.** `TestAMoveGivesNoEntryTwice` and `TestOneConsumersReadingMakesNoOtherSkipAnEntryAfterAMove`.

**Cost.** A note in the log for each reading before the store has been checked.
