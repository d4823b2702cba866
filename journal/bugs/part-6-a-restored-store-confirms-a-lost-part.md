# part-6. `ReadYourWrites` and `Await` confirmed a part that a restored store had lost

**How it showed.** By reading, and then in a test: a service was restarted on a backup from before a commit, and `Await` returned nil.

**Cause.** "Not held" was taken to mean "applied". After a first fix, "below the floor" still was.

**Fix.** Only a record of the commit confirms it (`Store.Confirm`). When a floor passes a commit, the store keeps a receipt for the retention, with its data, so a restore takes back both.
Only `Confirm` reads receipts, and from disk: the fence and the floors are as short as before. The SQL stores keep 8 bytes for each commit, many to a row of `keelwright_claim`. The embedded store leaves its fence in the tables.
A store that keeps none gives an error below its floor, and never a false answer.

**Tried.**
- *Send floors only as far as the retention has passed.* It failed four transcripts, and the reservation store would hold an hour's fence in memory.
- *Notice the restore* by a floor lower than the service has settled (by reasoning). That misses a standby which was only seconds behind.
- *Compare a count with the acceptors* (by reasoning). A list has an epoch's commits and its services, but not which had which.

**Tests.** `TestARestoredStoreDoesNotConfirmAPartThatItHasLost` (`keelwrighttest`). The conformance suite has "a floor confirms nothing, and what committed below it is still confirmed", for every store and for services behind the agent.

**Cost.** One more read of the store for each part that is awaited, and two below the floor. At 10,000 commits a second an hour's receipts take 290 MB in SQL, and about 900 MB in the embedded store; these are calculated.
A store of your own must keep receipts, as must a service behind the agent. A lookup can outlast the retention, and `Await` then gives `ErrExpired` though the part was applied. So it does for a commit that an earlier build pruned.
