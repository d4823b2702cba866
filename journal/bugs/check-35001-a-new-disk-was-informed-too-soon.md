# check-35001. A new disk said that it was informed before it had the uncovered commits

**Fixed.** A reading of `aeb32630` found it, and a scripted test then showed it.

**How it showed.** With the piece that has the commits held up, a new disk that had met both other members stopped saying `NewDisk`. So to leave such boards out would not have fixed [lead-28003](lead-28003-an-empty-disk-counted-in-a-check.md).

**Cause.** A member withheld its catalog only until the names had been saved. The marks and the commits come after them.

**Fix.** The catalog waits for the whole record, and the last piece of a handover says that it is the last.

**Test.** `TestANewDiskCountsOnlyOnceItHasTheCommitsToo`.

**Cost.** A new disk joins a round trip and a sync later.
