# outside-2. Results waited for as long as one replica had lost its database

**How it showed.** Half of the calls of `Await` had no result after 8 s, beside a healthy replica.

**Cause.** A query's affinity was drawn once, so every repeat reached the same replica, which dropped it.

**Fix.** `Caller.send` changes the affinity once the repeats have slowed to 100 ms.

**Tests.** `TestAHealthyReplicaAnswersForOneThatHasLostItsDatabase` (`store/postgres`).

**Cost.** A query that waits long may run at several replicas.

New transactions still go to the sick replica, and abort, as P3 allows. To stop that, a replica would have to judge its own store and tell the acceptors, which is a new message. `stores.md` says so.
