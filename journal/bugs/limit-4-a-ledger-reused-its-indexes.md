# limit-4. After a restore, a ledger's consumer skipped new entries

**Fixed.**

**How it showed.** The review of the limits kept a consumer's position across a restore. It got five of fifteen entries, and its trim deleted the rest.

**Cause.** The lost indexes were given out again, and a position beyond the end was accepted.

**Fix.** When a word is taken, the indexes leap to a range of that generation's. A position beyond the end, or in a gap, gives `ErrLedgerLost`. To leap at every `Open` would need the wall clock. That leaves [part-1102](part-1102-updates-before-the-word-reuse-indexes.md).

**Tests.** `TestALedgersConsumerSkipsNothingAfterARestore` and `TestAGenerationKeepsItsIndexesThroughACrash`.

**Cost.** From `7ed056cd` the tables have a key for each gap, in the same version. A trim beyond the end now fails.
