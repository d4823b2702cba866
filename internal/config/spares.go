package config

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/quorum"
)

const (
	// DefaultSpareAfter is how long a seat is silent before it is given to a spare, unless a profile says otherwise.
	// It outlasts a reboot, which costs the group less than a new disk does.
	DefaultSpareAfter = time.Minute
	// MinSpareAfter leaves a spare the time to take a seat before that is given to the next.
	MinSpareAfter = 2 * time.Second
)

// HolderOf is how a layout names a machine.
func HolderOf(m pki.Machine) protocol.Holder { return protocol.Holder(m.Number()) }

// Spare issues the profile of a group's next spare, at HOST:PORT or HOST:PORT@ZONE. That may be the address of a member whose machine has lost its profile.
func (a *Authority) Spare(g protocol.GroupID, place string) (*Profile, error) {
	switch size := a.SizeOf(g); {
	case size == 0:
		return nil, fmt.Errorf("there is no group %d", g)
	case !quorum.Even(size):
		return nil, fmt.Errorf("group %d has %d acceptors, and only a group of four or six can take spares: move to one with `keelwright add`, or use `keelwright replace`", g, size)
	}
	if err := CheckPlaces(place); err != nil {
		return nil, err
	}
	var id pki.Identity
	for n := 0; n == 0 || a.hasIssued(id); n++ {
		id = pki.Machine{Name: pki.SpareName(uint16(g), n)}.Identity()
	}
	at := Place(0, place)
	return a.issue(id, &ServerSettings{Listen: at.Address, Dir: "data", Address: at.Address, Zone: at.Zone})
}

// hasIssued also goes by the seats and the revocations, which outlast the ledger's lines.
func (a *Authority) hasIssued(id pki.Identity) bool {
	ended, _ := a.trust.Terms(a.CA(), id.Holder())
	_, seated := a.SeatOf(id.Machine())
	return seated || len(ended) > 0 || len(a.keysOf(id.Holder())) > 0
}

// SparesOf lists the holders that have been issued as a group's spares.
func (a *Authority) SparesOf(g protocol.GroupID) (holders []string) {
	for _, issue := range a.Issued {
		name, isSpare := strings.CutPrefix(issue.Holder, pki.RoleSpare.String()+"/")
		if isSpare && groupOf(pki.Machine{Name: name}) == g && !slices.Contains(holders, issue.Holder) {
			holders = append(holders, issue.Holder)
		}
	}
	return holders
}

// RevokeSeated revokes the machine that a group has given a seat to, whatever name it was made under.
// If a later machine has that name, the earlier was revoked then.
func (a *Authority) RevokeSeated(seat Acceptor) error {
	for _, issue := range a.Issued {
		role, name, _ := strings.Cut(issue.Holder, "/")
		m := pki.Machine{Name: name, Generation: issue.Generation}
		id := m.Identity()
		if _, has := givenTo([]Acceptor{seat}, m); has && role == id.Role.String() && (id.Role == pki.RoleSpare || m.Generation == a.LastGeneration(id.Acceptor)) {
			return a.Revoke(slices.Concat(a.keysOf(issue.Holder), a.CurrentTerms(issue.Holder), a.HolderIDs(issue.Holder))...)
		}
	}
	return nil
}

func groupOf(m pki.Machine) protocol.GroupID {
	return protocol.AcceptorID(m.Identity().Acceptor).Group()
}

// SeatOf finds the seat that a machine's group has given it, as far as the authority has heard.
func (a *Authority) SeatOf(m pki.Machine) (Acceptor, bool) { return givenTo(a.Acceptors, m) }

func givenTo(acceptors []Acceptor, m pki.Machine) (Acceptor, bool) {
	for _, a := range InGroup(acceptors, groupOf(m)) {
		if holder, given := a.Host().Holder(); given && holder == HolderOf(m) {
			return a, true
		}
	}
	return Acceptor{}, false
}

// SeatOf finds a machine's seat in a layout: one that it has been given, or else the one that its credential names.
func SeatOf(layout protocol.Layout, m pki.Machine) (Acceptor, bool) {
	all := Acceptors(nil, layout)
	if a, given := givenTo(all, m); given {
		return a, true
	}
	id := m.Identity()
	a, listed := find(all, id.Acceptor)
	return a, listed && id.Role == pki.RoleAcceptor && a.Generation <= id.Generation
}

// Admits reports whether to believe a peer's claim to a seat. It must be listed with that very generation.
//
// Or its machine is one that the list names, whose word on the layout would be taken anyway: one that was given a seat
// and now claims a later one, or an acceptor that is not known to have lost its own. So a profile or a layout goes on
// working when the machines that it lists have moved to other seats.
func Admits(known []Acceptor, id pki.Identity) bool {
	if !id.Seated() {
		return true
	}
	seat, listed := find(known, id.Acceptor)
	if listed && seat.Generation == id.Generation {
		return true
	}
	if _, named := givenTo(known, id.By); named && seat.Generation < id.Generation {
		return true
	}
	own := id.By.Identity()
	first, _ := find(known, own.Acceptor)
	return own.Role == pki.RoleAcceptor && first.Generation <= own.Generation
}

// ErrNoSeat is why a peer that [Admits] does not admit is turned away.
var ErrNoSeat = errors.New("it claims a seat that its group is not known to have given it")

// ServerName is what a dial of the acceptor expects. If the group gave that seat, it also names the machine, which may have moved on.
func (a Acceptor) ServerName() string {
	if holder, given := a.Host().Holder(); given {
		return pki.AcceptorName(a.ID) + "." + machineLabel(holder)
	}
	return pki.AcceptorName(a.ID)
}

func machineLabel(h protocol.Holder) string { return fmt.Sprintf("machine-%07x", uint32(h)) }

// verifySeat decides on the credential inside a seat certificate. A dialer may expect the seat, or the machine in any seat.
// The two names are the parts of an [Acceptor.ServerName].
func (k *Keyring) verifySeat(cert *x509.Certificate, chain []*x509.Certificate, acceptor, machine string) (pki.Credential, error) {
	if id, _ := pki.IdentityOf(cert); acceptor != "" && acceptor != id.Name && acceptor != id.By.Name && machine != machineLabel(HolderOf(id.By)) {
		return pki.Credential{}, k.count(fmt.Errorf("%w: it is %s, not %s", pki.ErrForeign, id.Name, acceptor))
	}
	return k.Verify(chain[0], "", chain[1:]...)
}

// Group is the group of an acceptor or a spare.
func (p *Profile) Group() protocol.GroupID { return protocol.AcceptorID(p.Identity.Acceptor).Group() }

// Offer describes the machine as a spare.
func (p *Profile) Offer() protocol.Spare {
	m, self := p.Identity.Machine(), p.Self()
	if p.Identity.Role == pki.RoleSpare {
		self = Acceptor{}
	}
	return protocol.Spare{Holder: HolderOf(m), Name: m.Name, Address: cmp.Or(p.Server.Address, self.Address), Zone: cmp.Or(p.Server.Zone, self.Zone)}
}

// CheckSpare reports whether a layout could hold a spare's address and zone.
func CheckSpare(s protocol.Spare) error {
	if err := checkAcceptors([]Acceptor{{Address: s.Address, Zone: s.Zone}}); err != nil {
		return fmt.Errorf("a spare needs a HOST:PORT that others can dial, and may have a zone (%w)", err)
	}
	return nil
}

// InSeat returns the profile with which a machine plays a seat. It lists the machines of a later layout than its own.
func (p *Profile) InSeat(layout protocol.Layout, seat Acceptor) (*Profile, error) {
	seated, settings := *p, *p.Server
	seated.Server = &settings
	seated.Acceptors = slices.DeleteFunc(Acceptors(p.Acceptors, layout), func(a Acceptor) bool {
		return a.Group() != p.Group() && layout.Retired(a.Group())
	})
	if _, given := givenTo([]Acceptor{seat}, p.Identity.Machine()); !given {
		return &seated, nil
	}
	g, _ := layout.Group(p.Group())
	settings.GroupToken = g.Token
	return &seated, seated.claim(p.Identity.Machine().InSeat(seat.ID, seat.Generation))
}

// claim has the profile show a seat certificate.
func (p *Profile) claim(seat pki.Identity) error {
	shown, err := pki.SeatCertificate(p.Cluster, p.credential, seat)
	p.Identity, p.seatCertificate = seat, &shown
	return err
}

// ownIdentity is what the profile's credential says.
func (p *Profile) ownIdentity() pki.Identity {
	if p.Identity.Seated() {
		return p.Identity.By.Identity()
	}
	return p.Identity
}

func (p *Profile) checkSpare() error {
	if p.Server == nil {
		return errors.New("a spare's profile needs a [server] section")
	}
	if len(InGroup(p.Acceptors, p.Group())) != p.GroupSize {
		return fmt.Errorf("a spare's profile must list all %d acceptors of its group", p.GroupSize)
	}
	return cmp.Or(CheckSpare(p.Offer()), p.Server.Or(DefaultSettings).check())
}

// DefaultSettings are those that a profile need not give.
var DefaultSettings = ServerSettings{Retention: DefaultRetention, VoteDeadline: DefaultVoteDeadline, SpareAfter: DefaultSpareAfter}

// Or takes the durations that are not set from other settings. A spare's profile leaves them to its group.
func (s ServerSettings) Or(other ServerSettings) *ServerSettings {
	s.Retention, s.VoteDeadline = cmp.Or(s.Retention, other.Retention), cmp.Or(s.VoteDeadline, other.VoteDeadline)
	s.SpareAfter = cmp.Or(s.SpareAfter, other.SpareAfter)
	return &s
}

// optional writes a duration that need not be set.
func optional(d time.Duration) string {
	if d == 0 {
		return ""
	}
	return d.String()
}
