package ticket_test

import (
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/ticket"
)

func TestAUsedTicketIsRememberedForAsLongAsItIsGood(t *testing.T) {
	authority, now := newAuthority(), time.Now().Truncate(time.Second)
	clock := func() time.Time { return now }
	desk, vessel := config.NewKeyring(must(authority.Client("desk")), clock), config.NewKeyring(must(authority.Service("vessel")), clock)
	var checker ticket.Checker
	use := func() (string, ticket.Call) {
		text := must(ticket.Begin([16]byte{7}, 9, false).Sign(desk, "vessel", request))
		call := must(checker.Check(vessel, text, request))
		if checker.Used(call) {
			t.Fatal("a new ticket counts as used")
		}
		checker.NoteUsed(call, now)
		return text, call
	}
	text, first := use()
	for range ticket.MaxSkew / time.Second {
		now = now.Add(time.Second)
		if use(); !checker.Used(must(checker.Check(vessel, text, request))) {
			t.Fatal("a ticket was forgotten while it was still good")
		}
	}
	now = now.Add(2 * time.Second)
	if use(); checker.Used(first) {
		t.Error("a ticket that is too old is still kept")
	}
}
