# core-4103. An update just after `Start` was confirmed off the record

**Fixed.** The attempt to break the fix of [record-1008](record-1008-an-update-left-no-mark.md) found it.

**How it showed.** A program called `Update` on the line after `Start`, and was killed. A backup without that update was served.

**Cause.** The store learned that it was served only when its identity was read, in the background.

**Fix.** `Start` tells it before returning. Behind a wrapper that hides the store's other methods, it still counts as served only from that reading.

**Test.** `TestAnUpdateJustAfterStartIsNotConfirmedOffTheRecord`.

**Cost.** Such an update waits until the acceptors have admitted the store.
