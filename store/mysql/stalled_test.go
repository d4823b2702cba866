package mysql_test

import (
	"testing"

	"github.com/keelwright/keelwright/internal/knownbug"
)

func TestTheLocksOfADeadReplicaAreFreedThoughItsStatementRunsOn(t *testing.T) {
	dialect.TheLocksOfADeadReplicaAreFreedThoughItsStatementRunsOn(t)
}

func TestAPartIsFinishedWhileMaintenanceWaitsForIt(t *testing.T) {
	dialect.APartIsFinishedWhileMaintenanceWaitsForIt(t)
}

func TestAPartIsRecoveredWhileMaintenanceWaitsForIt(t *testing.T) {
	knownbug.Fails(t, "sql-16")
	dialect.APartIsRecoveredWhileMaintenanceWaitsForIt(t)
}
