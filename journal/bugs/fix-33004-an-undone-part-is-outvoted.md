# fix-33004. An undone transaction can be repaired, if several of its stores are restored again

The review of the rules for keys, on real processes, found it before any release. It came with `--as undone`, and the first fix of [fix-33001](fix-33001-an-undone-part-was-listed-again.md) missed it.

**How it showed.** A transaction of three services was undone. Two of them, with the one that keeps its key, were restored again from the same backups. Both listed it, and both repairs committed, so the third lacked its part for good.

**Cause.** `undoAgain` (`internal/ops/lost/undo.go`) wanted the word of the key's store, or of all the others. One that had gone back too said that the part was lost.

**Fix.** If any one service has a part as undone, `keelwright lost` lists all the transaction's services and undoes it in each, with the key's store last. To undo it only in the store that is being listed could free the key while another can still be repaired.
If one of them cannot be asked, the command fails, and says to repair nothing yet. If one has the work, or is gone for good, it names the part as one to mend by hand, and leaves the key taken.

**Test.** `TestOneServiceThatHasUndoneAnOrderStopsItsRepair` (`verify/e2e/restore`).

**Cost.** Only in that case, the command also waits for the other services' lists.
