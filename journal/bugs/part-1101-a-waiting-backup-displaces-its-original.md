# part-1101. A backup that waits for its check displaces its original

**Open.**

**How it showed.** In the rerun of read-3. The backup got no work, but the original then needed a word.

**Cause.** A process must post that it serves before it may finish anything, and every store must then have its mark. That happens if the group or the outcome that would turn it away is out of reach, or if another group merely answers first ([seeds-17002](seeds-17002-a-restored-store-was-served.md)). A fix needs a state for marks that have only finished.

**Test.** `TestABackupThatGotNoWorkCostsItsOriginalNothing`, which is expected to fail.
