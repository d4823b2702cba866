package reserve_test

import "testing"

func TestATicketThatWentWithAnOpeningOutlastsItsWorkAndACrash(t *testing.T) {
	dialect.ATicketThatWentWithAnOpeningOutlastsItsWorkAndACrash(t)
}

func TestACallWhoseWorkIsElsewhereKeepsItsTicket(t *testing.T) {
	dialect.ACallWhoseWorkIsElsewhereKeepsItsTicket(t)
}

func TestWorkOpensWithoutItsTicketWhileMaintenanceLocksTheClaims(t *testing.T) {
	dialect.WorkOpensWithoutItsTicketWhileMaintenanceLocksTheClaims(t, `LOCK keelwright_claim IN SHARE MODE`)
}
