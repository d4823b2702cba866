# record-23004. After a restore, a key that had rightly expired was called lost

**Fixed.** The recorded runs at `aeb32630` found it.

**How it showed.** New work under a reused key was dropped as committed, though the store had the earlier part.

**Cause.** Any copy was taken for a loss, and a copy can outlast its key.

**Fix.** The restored store judges the id in a copy, by its fence or by the backup's floor.

**Test.** `TestACopyThatOutlastsItsKeyIsNoLoss` (`verify/e2e/restore`).

**Cost.** A try that meets a copy takes one more round trip.
