# part-6. `ReadYourWrites` and `Await` confirmed a part that a restored store had lost

**Partly open.**

**How it showed.** By reading, and then in a test: a service was restarted on a backup from before a commit, and `Await` returned nil.

**Cause.** "Not held" was taken to mean "applied".

**Fix.** `Store` has a new method, `Confirm`, which only reads the fence. If the store has no record of the part, the client gets an `UnappliedError` that says so. `Recover` or `Commit` would not do, since a client could then veto or commit a part by asking about it.

**What is left.** A store drops its fence about half a minute after a commit. Below that floor a lost part looks like an applied one, and is confirmed. So the fix covers a caller that is waiting during a failover, but not one that asks after a slow restore. To refuse there would fail every late `Await` at a healthy store. To tell them apart, a store must keep its fence for the whole retention, which is about 120 times the rows. That was not tried.

**Tests.** `TestARestoredStoreDoesNotConfirmAPartThatItHasLost` (`keelwrighttest`), whose last case is expected to fail. The conformance suite checks `Confirm` in every store.

**Cost.** One more read of the store for each part that is awaited or whose result is fetched. A store of your own needs the method, and a service behind the agent needs `/state`.
