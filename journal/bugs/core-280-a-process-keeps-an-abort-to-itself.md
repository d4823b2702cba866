# core-280. A process that knows of an abort says only that its part is held

**Fixed.** It split a transaction, and took more silently old disks than the guarantees allow.

**How it showed.** Seed 91 of `TestRandomSchedules/many_old_disks`. Every acceptor lost an abort that a service had heard, and its store had yet to obey. The acceptors found every part held, and committed.

**Fix.** At first a part that was being discarded was merely not reported, and other replicas got 300 ms. That left a store that fails, and one that is slow and has replicas.
A process now [retracts](../silence-is-not-an-abort.md#what-else-the-rule-needed) each such part.

**Tests.** `TestAnAbortThatAStoreHasFailedToObeyOutlastsEveryDisksLastWrites` and `TestAnAbortThatASlowReplicaIsObeyingOutlastsEveryDisksLastWrites` (`internal/protocol`).
