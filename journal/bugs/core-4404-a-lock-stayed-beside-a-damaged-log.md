# core-4404. A lock stayed held beside a damaged log and a member that had never run

**Open.** A full run of the tests found it. The cause is not known, nor which commit brought it.

**How it showed.** One acceptor of three was down, one had set its damaged log aside, and the third started for the first time. A committed part was still held after 30 s. That recurred in 1 of 24 runs on a busy machine. It may be [core-4402](core-4402-a-first-start-beside-an-emptied-disk.md).

**Test.** `TestAFlippedBitInTheLastBatchKeepsNoLock` (`internal/server`) is marked. It was split from the test that no commit is undone, which is not.
