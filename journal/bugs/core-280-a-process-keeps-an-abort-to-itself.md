# core-280. A process that knows of an abort says only that its part is held

**Open,** in part. It splits a transaction, and takes more silently old disks than the guarantees allow.

**How it showed.** Seed 91 of `TestRandomSchedules/many_old_disks`. Every acceptor lost an abort that a service had heard, and its store had yet to obey. The acceptors found every part held, and committed.

**What is fixed.** A part that is being discarded is [no longer reported](../silence-is-not-an-abort.md#what-else-the-rule-needed), and other replicas get 300 ms.

**What is left.** A store that fails to discard its part still reports it as held, so that it keeps nobody waiting. So does another replica after those 300 ms.
This is no limit, since the process is in reach and knows the outcome. Its report could say so, and every replica could be asked, as for a commit. That needs a new state in `Report`, and has not been tried.

**Test.** `TestAnAbortThatAStoreHasFailedToObeyOutlastsEveryDisksLastWrites` (`internal/protocol`), which is expected to fail.
