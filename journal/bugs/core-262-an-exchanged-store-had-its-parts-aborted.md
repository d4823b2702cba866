# core-262. A store that was exchanged under a running process had another cluster's parts aborted

**How it showed.** A tester who attacked [core-261's fix](core-261-another-cluster-aborted-a-stores-parts.md) found it, on real processes. A staging service was restarted with the live database's address, while its agent ran on.
The agent adopted the live parts, and its cluster aborted them: 14 of 130 told commits were lost. Only then did it stop.

**Cause.** The store's identity was read every five seconds, and its parts were listed twice a second.

**Fix.** The identity is also read after a list that has some part for the second time, which is when that would be adopted (`noteListed`, in `internal/sdk/job.go`).

**Test.** `TestAStoreThatIsExchangedHasNoneOfItsPartsAdopted` (`keelwrighttest`).

**Cost.** One more call of the store in such a review, so a dead replica's parts are found that much later. If that call fails the review goes on, since it is what frees their locks.
