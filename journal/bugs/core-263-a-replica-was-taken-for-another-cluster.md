# core-263. Replicas that first started together could be turned away as another cluster's

**How it showed.** A tester who attacked [core-261's fix](core-261-another-cluster-aborted-a-stores-parts.md) found it, in 2 of 12 first starts of four replicas. No data was harmed.

**Cause.** That fix. One replica wrote both floors between another's two reads.

**Fix.** It reads its own cluster's floor again before it gives up (`checkCluster`, in `internal/sdk/cluster.go`).

**Test.** `TestAReplicaIsNotTurnedAwayByAnothersFirstStart` (`cmd/keelwright`).

**Cost.** None.

**Attacked** by another tester. No replica stopped in 36 first starts of four, on MariaDB and PostgreSQL.
