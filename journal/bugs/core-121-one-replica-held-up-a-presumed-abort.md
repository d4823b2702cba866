# core-121. One replica that could not answer kept other services' locks

**How it showed.** In an attack on [core-8's fix](core-8-more-than-f-old-disks.md). After every acceptor had restarted with a whole disk, one of a service's two replicas looked healthy and answered nothing.
Half of the other service's parts stayed held for as long as that lasted. A lookup that needed a witness waited likewise.

**Cause.** A presumed abort now waits for each service that is connected, but only the replica that the id picks was asked.

**Fix.** Once the ordinary wait has run out, each repeat also goes to two other replicas in turn, as a ballot's does (`replicasToAsk`). So does a repeat in the search for a witness.

**Tests.** `TestEveryReplicaIsAskedBeforeAPresumedAbortWaitsForItsService` and the one after it (`internal/protocol`), and a planted bug.

**Cost.** Up to two more messages for each repeat.

Somebody else has tried to break the fix, with 300 random schedules in which only one of up to six replicas answers. No lock was late, and no applied part was missed.
Replicas share a store, so any one's answer is the service's, but for a commit that one has only in memory. That is older than this fix, and part of core-8.
