# open-35. A killed `shard add` leaves slots closed

**Fixed.** It was known from the design.

**How it showed.** Up to 32 slots refused all work until somebody ran the command again.

**Cause.** Only the command reopened slots.

**Fix.** The source reopens a closed slot whose record has not changed for ten seconds. That is the order `Reopen`, which the model already allows at any time.

**Test.** `TestAShardReopensTheSlotsOfAKilledMoverByItself` (`verify/e2e/shards`).

**Cost.** A command that is paused for that long must begin its batch again.
