# outside-2. Results waited for as long as one replica had lost its database

**How it showed.** Half of the calls of `Await` had no result after 8 s, beside a healthy replica.

**Cause.** A query's affinity was drawn once, so every repeat reached the same replica, which dropped it.

**Fix.** `Caller.send` changes the affinity once the repeats have slowed to 100 ms.

**Tests.** `TestAHealthyReplicaAnswersForOneThatHasLostItsDatabase` (`store/postgres`).

**Cost.** A query that waits long may run at several replicas.

New transactions went on going to the sick replica until [part-13](part-13-new-work-went-to-a-replica-with-no-database.md).
