# core-262. A store that was exchanged under a running process had another cluster's parts aborted

**Fixed.** Each part names its cluster, and a SQL store checks each new connection; see [the rule for stores](../store-identity.md). The tests are `TestAnotherClustersPartIsNeverAborted` and `TestANewConnectionMustLeadToTheSameDatabase`. What follows describes the state before that.

**How it showed.** A tester who attacked [core-261's fix](core-261-another-cluster-aborted-a-stores-parts.md) found it, on real processes. A staging service was restarted with the live database's address, while its agent ran on.
The agent adopted the live parts, and its cluster aborted them: 14 of 130 told commits were lost. Only then did it stop.

**Cause.** The store's identity was read every five seconds, and its parts were listed twice a second.

**Fix.** The identity is also read after a list that has some part for the second time, which is when that would be adopted (`noteListed`, in `internal/sdk/job.go`).

**Test.** `TestAStoreThatIsExchangedHasNoneOfItsPartsAdopted` (`keelwrighttest`).

**Cost.** One more call of the store in such a review, so a dead replica's parts are found that much later. If that call fails the review goes on, since it is what frees their locks.

**Attacked** by another tester. The first scripts lost none of 3,038 commits, but two ways remained. Staging's store may have begun as a copy of the live one, with the same identity.
So the cluster's floors are now read again too, for up to half a second (`checkAgain`, in `internal/sdk/cluster.go`): `TestAStoreOfAnotherClusterWithTheSameIdentityHasNoPartAdopted` (`cmd/keelwright`).

**What is open.** The list and the check are separate calls. If one address leads to both databases at once, the check may reach the right one: that lost up to 3 of 272 commits, in three runs of seven. It is the same if the check fails just then.
`TestAPartThatOnlyOneOfTwoDatabasesListsIsNotAdopted` (`keelwrighttest`) is expected to fail. No number of checks can close that. It takes the cluster in each id, or the identity in each answer of a store, and neither change of format was tried.

A third tester lost none of 1,410 commits with the moved copy. But that second reading stopped a store that had been moved to `keelwright dev`, which writes no floors. The operator's word now holds there while the process runs.
