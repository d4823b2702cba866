# part-6. `ReadYourWrites` and `Await` confirmed a part that a restored store had lost

**Partly open.**

**How it showed.** By reading, and then in a test: a service was restarted on a backup from before a commit, and `Await` returned nil.

**Cause.** "Not held" was taken to mean "applied".

**Fix.** `Store` has a new method, `Confirm`, which only reads the fence. If the store has no record of the part, the client gets an `UnappliedError` that says so. `Recover` or `Commit` would not do, since a client could then veto or commit a part by asking about it.

A store drops its fence about half a minute after a commit, and below that floor a lost part looks like an applied one. If the transaction has results, the missing result still shows the loss, since [part-10](part-10-an-expired-result-looked-empty.md).

**What is left.** A part that keeps no result, as those of `Commit`, of `Run` and of a plain store do, is confirmed below the floor although it is lost. So the fix covers a caller that is waiting during a failover, but not one that asks after a slow restore.

**Tried.**
- *Keep the fence for the whole retention.* That is one line: the acceptors send floors only as far as the retention has passed. It failed four transcripts and left a lock held in one random schedule, and we did not keep it. The reservation store holds its fence in memory, and reads it in `Open` before it can release a lock. By its guide's figures that would be 1.8 GB at 10,000 parts a second. Every list would also outlive the retention, waiting for its services. It needs a second floor, for pruning alone, and a fence on disk in every store.
- *Refuse below the floor* (by reasoning). That fails every late `Await` at a healthy store, and even a caller that has waited for a service to come back.
- *Notice the restore*, by a floor that is lower than the service has settled (by reasoning). That misses a failover to a standby which was only seconds behind.

**Tests.** `TestARestoredStoreDoesNotConfirmAPartThatItHasLost` (`keelwrighttest`), whose last case is expected to fail. The conformance suite checks `Confirm` in every store.

**Cost.** One more read of the store for each part that is awaited or whose result is fetched. A store of your own needs the method, and a service behind the agent needs `/state`.
