# fix-33004. An undone transaction can be repaired, if several of its stores are restored again

**Open.** The review of the rules for keys, on real processes, found it. It came with `--as undone`, and is what [fix-33001](fix-33001-an-undone-part-was-listed-again.md) leaves.

**How it shows.** A transaction of three services is undone. Two of them, with the one that keeps its key, are restored again from the same backups. Both list it, and both repairs commit, so the third lacks its part for good.

**Cause.** `undoAgain` (`internal/ops/lost/undo.go`) wants the word of the key's store, or of all the others. One that has gone back too says that the part is lost.

**What would close it.** One service's word would be enough, if no other has the work.

**Workaround.** Take new backups of every store after you undo anything.

**Test.** None yet.
