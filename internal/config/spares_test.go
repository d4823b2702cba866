package config

import (
	"crypto/tls"
	"errors"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/internal/protocol"
)

func TestASeatCertificateProvesOnlyWhichMachineClaimsTheSeat(t *testing.T) {
	ok := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	a, err := NewAuthority([]string{"a:1", "b:1", "c:1", "d:1"})
	ok(err)
	spare, err := a.Spare(0, "e:1")
	ok(err)
	other, err := a.Spare(0, "f:1")
	ok(err)
	client, err := a.Client(spare.Identity.Name)
	ok(err)
	machine := spare.Identity.Machine()
	seat := machine.InSeat(2, 1<<32|uint64(machine.Number()))
	keyring := NewKeyring(client, time.Now)
	verify := func(own tls.Certificate, serverName string) error {
		shown, err := pki.SeatCertificate(a.Cluster, own, seat)
		ok(err)
		_, err = keyring.Verify(shown.Leaf, serverName)
		return err
	}
	ok(verify(spare.credential, "acceptor-2"))
	borrowed := other.credential
	borrowed.Certificate = spare.credential.Certificate // which is public
	for name, err := range map[string]error{
		"in another seat":                 verify(spare.credential, "acceptor-1"),
		"by another spare":                verify(other.credential, ""),
		"by a client of the same name":    verify(client.credential, ""),
		"around somebody else's original": verify(borrowed, ""),
	} {
		if !errors.Is(err, pki.ErrForeign) {
			t.Errorf("shown %s: %v", name, err)
		}
	}
	for name, id := range map[string]pki.Identity{
		"a founder's generation":    machine.InSeat(2, 0),
		"another spare's":           other.Identity.Machine().InSeat(2, seat.Generation),
		"a seat in another group":   machine.InSeat(18, seat.Generation),
		"a seat before the first":   machine.InSeat(2, uint64(machine.Number())),
		"a machine that is neither": pki.Machine{Name: "yard"}.InSeat(2, 1<<32|uint64(pki.Machine{Name: "yard"}.Number())),
	} {
		if id.Check() == nil {
			t.Errorf("a spare may claim %s", name)
		}
	}

	founded := protocol.Group{Hosts: make([]protocol.Host, 4)}
	known := func(g protocol.Group) []Acceptor { return Acceptors(nil, protocol.Layout{Groups: []protocol.Group{g}}) }
	given := founded.With(founded.Give(2, spare.Offer()))
	third := pki.Machine{Name: "acceptor-2"}
	moved := third.InSeat(1, 1<<32|uint64(third.Number()))
	if Admits(known(founded), seat) || !Admits(known(given), seat) || Admits(known(given), other.Identity.Machine().InSeat(2, 2<<32|uint64(other.Offer().Holder))) {
		t.Error("a spare must be admitted once the layout gives it a seat, and not before")
	}
	later, left, overtaken := machine.InSeat(1, seat.Generation), given.With(given.Give(2, other.Offer())), given.With(given.Give(1, other.Offer()))
	overtaken = overtaken.With(overtaken.Give(1, other.Offer()))
	if !Admits(known(given), later) || Admits(known(left), later) || Admits(known(overtaken), later) {
		t.Error("a machine that has a seat must be admitted in a later one, unless it is known to have left either")
	}
	if verify(spare.credential, known(founded.With(founded.Give(1, spare.Offer())))[1].ServerName()) != nil || verify(spare.credential, known(overtaken)[1].ServerName()) == nil {
		t.Error("a dial must accept the machine that its entry names in another seat, and no other machine")
	}
	if !Admits(known(founded), moved) || Admits(known(given), moved) {
		t.Error("an acceptor's word must be taken only until it is known to be a spare")
	}

	ok(a.Revoke(spare.Credential().Key))
	ok(keyring.Offer(a.Trust().Signed))
	if err := verify(spare.credential, ""); !errors.Is(err, pki.ErrRevoked) {
		t.Errorf("once the spare is revoked: %v", err)
	}
}
