# old-15. A replica that saw a restore before it heard of the accepted loss stopped needlessly

**Fixed.** A review of the record at `aeb32630` found that it was not counted as a bug. It is what [core-17007](core-17007-an-outdated-mark-stopped-a-replica.md) left.

**How it showed.** A replica was cut off while its store was restored and an operator's word was given. It reached the store first, missed its own mark, and stopped.

**Cause.** It took the loss for news without waiting for the acceptors' answer.

**Fix.** It already has a majority save its dispute before it stops, and their answers bring the word. The dispute is then void, so it draws a new mark and is checked afresh. One that gets those answers before any word is given stops, as it must.

**Test.** `TestAReplicaThatSeesARestoreBeforeItHearsOfTheWordGoesOn`.

**Cost.** None.
