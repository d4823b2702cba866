# part-1101. A backup that waits for its check displaces its original

**Fixed.**

**How it showed.** In the rerun of read-3. The backup got no work, but the original then needed a word.

**Cause.** A process must post that it serves before it may finish anything, and every store must then have its mark. That happens if the group or the outcome that would turn it away is out of reach, or if another group merely answers first ([seeds-17002](seeds-17002-a-restored-store-was-served.md)).

**Wrong guess.** We thought that a fix needs a state for marks that have only finished. A process that asks already applies saved outcomes, and must serve only to answer an inquiry.

**Fix.** [A newcomer goes on asking](../who-has-the-record.md#a-newcomer-waits-unless-a-ballot-needs-it) until every group has shown its commits and no vote is in doubt, unless a ballot needs it. If one did, the backup has spoken for the service, and its original rightly needs a word.

**Tests.** `TestABackupThatGotNoWorkCostsItsOriginalNothing` and `TestALockDoesNotWaitForANewcomersCheck`.

**Cost.** Such a ballot waits 100 ms and an admission longer. Until then the newcomer answers no `Await`.
