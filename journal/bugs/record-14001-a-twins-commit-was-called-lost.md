# record-14001. After a restore, a twin's new commit was called lost

**Fixed.** It was a wrong answer, and came with the copies of keys in `9c3d5310`. Found by [the recorded runs](../recorded-runs-at-303cef1f.md).

**How it showed.** A PostgreSQL store had been restored, and two calls raced under a new key. One committed. The other got `ErrLost` for that transaction, which tells a caller to make the changes again, although the store had applied them. A `Repair` would have been refused, since the part was on no list.
It happened once in 2,301 calls. With a stall of 200 ms at another of the try's services it happened ten times in ten, and never without a restore.

**Cause.** A restored store calls a key free with a doubt, and the client then asks the other services for a copy. It took any copy for that of a lost commit. But a try that has failed holds no reservation, so a twin can commit between the two questions.

**Fix.** A key is called lost only if its store lacks it after a copy has been seen. The first fix, `a3099dc0`, asked again only after a failed try. A try that is still under way can lose its reservation too, when the key's service restarts, and `9192646d` asks again then.

**Wrong guess.** Three hundred races with no stall did not show it, because the twin needs two round trips between the questions.

**Test.** `TestAKeyThatCommitsAfterARestoreIsNotCalledLost`. Both of its cases fail without the fixes, and the second fails with only the first.

**Cost.** The retry of a key that really is lost asks its questions up to three times. That was not timed.
