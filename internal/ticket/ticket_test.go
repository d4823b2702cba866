package ticket_test

import (
	"encoding/base64"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/ticket"
)

const request = "POST /slots"

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newAuthority() *config.Authority { return must(config.NewAuthority([]string{"127.0.0.1:1"})) }

func ring(p *config.Profile, err error) *config.Keyring {
	return config.NewKeyring(must(p, err), time.Now)
}

func TestOnlyAChainFromAClientIsGood(t *testing.T) {
	authority, start := newAuthority(), ticket.Begin([16]byte{7}, 9, false)
	desk, vessel, billing := ring(authority.Client("desk", "vessel", "billing")), ring(authority.Service("vessel")), ring(authority.Service("billing"))
	var checker ticket.Checker
	first := must(checker.Check(vessel, must(start.Sign(desk, "vessel", request)), request))
	second, err := checker.Check(billing, must(first.Chain.Sign(vessel, "billing", request)), request)
	if err != nil || second.Work != [16]byte{7} || second.Priority != 9 || second.Client != "desk" || second.Service != "billing" || second.Nonce == first.Nonce {
		t.Fatalf("a nested call is %+v, %v", second, err)
	}

	deep := first
	for range ticket.MaxLinks - 1 {
		deep = must(checker.Check(vessel, must(deep.Chain.Sign(vessel, "vessel", request)), request))
	}
	slow := config.NewKeyring(must(authority.Client("slow")), func() time.Time { return time.Now().Add(-ticket.MaxSkew - time.Second) })
	for _, c := range []struct {
		chain            ticket.Chain
		by               *config.Keyring
		service, request string
		want             string
	}{
		{start, ring(newAuthority().Client("desk")), "billing", request, "not one of this cluster's"},
		{start, vessel, "billing", request, "not a client"},
		{start, ring(authority.Admin("root")), "billing", request, "not a client"},
		{first.Chain, billing, "billing", request, "had been given to vessel"},
		{first.Chain, ring(authority.Client("thief", "vessel")), "billing", request, "had been given to vessel"},
		{first.Chain, vessel, "customs", request, "may not address customs"},
		{start, desk, "billing", "DELETE /slots", "another request"},
		{start, slow, "billing", request, "it is old"},
		{deep.Chain, vessel, "billing", request, "nested more than"},
	} {
		if _, err := checker.Check(billing, must(c.chain.Sign(c.by, c.service, c.request)), request); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("Check = %v, want an error that says %q", err, c.want)
		}
	}

	good := must(start.Sign(desk, "billing", request))
	if err := authority.Revoke(desk.Own().Key); err != nil {
		t.Fatal(err)
	}
	if err := billing.Offer(authority.Trust().Signed); err != nil {
		t.Fatal(err)
	}
	if _, err := checker.Check(billing, good, request); err == nil {
		t.Error("a client that was known before it was revoked is still let in")
	}
}

func TestEveryByteIsCovered(t *testing.T) {
	authority := newAuthority()
	vessel := ring(authority.Service("vessel"))
	var checker ticket.Checker
	text := must(ticket.Begin([16]byte{}, 0, false).Sign(ring(authority.Client("desk")), "vessel", request))
	must(checker.Check(vessel, text, request))
	good := must(base64.RawURLEncoding.DecodeString(text))
	for i := range good {
		changed := append([]byte(nil), good...)
		changed[i] ^= 0x80
		for _, bad := range [][]byte{changed, good[:i], append(good[:len(good):len(good)], good[:i+1]...)} {
			if _, err := checker.Check(vessel, base64.RawURLEncoding.EncodeToString(bad), request); err == nil {
				t.Fatalf("a ticket that was changed, cut or extended at byte %d is good", i)
			}
		}
	}
}

// Whoever sees the ticket of the vessel's call of billing must not get from it that of the call of the vessel.
func TestATicketCannotBeCutBackToAnEarlierCall(t *testing.T) {
	authority := newAuthority()
	vessel := ring(authority.Service("vessel"))
	var checker ticket.Checker
	first := must(checker.Check(vessel, must(ticket.Begin([16]byte{7}, 9, false).Sign(ring(authority.Client("desk")), "vessel", request)), request))
	seen := must(first.Chain.Sign(vessel, "billing", request))
	must(checker.Check(ring(authority.Service("billing")), seen, request))
	cut := must(base64.RawURLEncoding.DecodeString(seen))[:len(first.Chain)]
	for _, stolen := range [][]byte{cut, first.Chain} {
		if _, err := checker.Check(vessel, base64.RawURLEncoding.EncodeToString(stolen), request); err == nil {
			t.Error("another replica of the vessel would run its handler again")
		}
	}
}

func BenchmarkSignAndCheck(b *testing.B) {
	authority := newAuthority()
	desk, vessel := ring(authority.Client("desk")), ring(authority.Service("vessel"))
	var checker ticket.Checker
	var text string
	for b.Loop() {
		text = must(ticket.Begin([16]byte{}, 0, false).Sign(desk, "vessel", request))
		must(checker.Check(vessel, text, request))
	}
	b.ReportMetric(float64(len(text)), "bytes/ticket")
}
