# part-34. Replicas that could not read their store hid a fork between two others

**How it showed.** In a review of [part-29](part-29-many-replicas-stalled-the-acceptors.md)'s fix, which caused it. Of 20 replicas, 18 hung on their store, as after a failover. The other two went on working, each on a store of its own.

**Cause.** Each followed only the next four marks in a ring, which counted on those four to follow the rest.

**Fix.** Each also follows the next four whose marks have risen in the last two seconds.

**Test.** `TestAForkIsFoundAmongReplicasThatCannotReadTheirStore` (`internal/protocol`).

**Cost.** Up to four more reads a second for each replica, where only some are at work.
