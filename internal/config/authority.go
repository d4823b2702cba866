package config

import (
	"cmp"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/internal/protocol"
)

// An Authority is a cluster's CA and its list of acceptors: what it takes to issue a profile, or
// to revoke one. No running process needs it.
type Authority struct {
	Cluster   string
	Acceptors []Acceptor
	Retired   []Retirement
	ValidFor  time.Duration // how long the credentials that it issues last; 0 is as long as the CA
	Issued    []Issue

	ca       *pki.CA
	outgoing *pki.CA // while the CA is being rotated
	trust    *pki.Trust
	issuer   *pki.Issuer // an external one, if profiles are to trust it

	issuing  sync.Mutex // profiles may be issued concurrently, though nothing else may be done meanwhile
	services []string   // every one that was ever issued, sorted
}

// NewAuthority founds a cluster with an acceptor at each host:port, or host:port@zone, and
// generates its CA.
func NewAuthority(addresses []string) (*Authority, error) {
	ca, err := pki.GenerateCA()
	if err != nil {
		return nil, err
	}
	return NewAuthorityWith(ca, addresses)
}

// NewAuthorityWith is like [NewAuthority], for a CA that exists.
func NewAuthorityWith(ca *pki.CA, addresses []string) (*Authority, error) {
	return found("", ca, addresses)
}

// temporary begins the name of a cluster that is for tests or development.
const temporary = "temp-"

// NewTemporaryAuthority is like [NewAuthority], for a cluster that its stores may outlive.
func NewTemporaryAuthority(addresses []string) (*Authority, error) {
	ca, err := pki.GenerateCA()
	if err != nil {
		return nil, err
	}
	return found(temporary, ca, addresses)
}

// IsTemporary reports whether the profile's cluster was made by [NewTemporaryAuthority].
func (p *Profile) IsTemporary() bool { return strings.HasPrefix(p.Cluster, temporary) }

func found(prefix string, ca *pki.CA, addresses []string) (*Authority, error) {
	if err := cmp.Or(CheckGroupSize(len(addresses)), CheckPlaces(addresses...)); err != nil {
		return nil, err
	}
	var name [8]byte
	rand.Read(name[:])
	a := &Authority{Cluster: prefix + hex.EncodeToString(name[:]), ca: ca}
	a.trust = pki.InitialTrust(a.Cluster, ca.Cert)
	if err := a.SetAcceptors(PlaceGroup(0, addresses)); err != nil {
		return nil, err
	}
	return a, nil
}

// SetAcceptors changes the list that the authority writes into profiles.
func (a *Authority) SetAcceptors(acceptors []Acceptor) error {
	if err := checkWholeGroups(acceptors); err != nil {
		return err
	}
	a.Acceptors = acceptors
	return nil
}

// SizeOf is how many acceptors a group has.
func (a *Authority) SizeOf(g protocol.GroupID) int { return len(InGroup(a.Acceptors, g)) }

// Acceptor issues an acceptor's profile. Of the settings only Dir is required.
func (a *Authority) Acceptor(id uint16, s ServerSettings) (*Profile, error) {
	self, ok := find(a.Acceptors, id)
	if !ok {
		return nil, fmt.Errorf("acceptor %d is not among those that the authority lists", id)
	}
	s.Listen = cmp.Or(s.Listen, self.Address)
	s.Retention = cmp.Or(s.Retention, DefaultRetention)
	s.VoteDeadline = cmp.Or(s.VoteDeadline, DefaultVoteDeadline)
	return a.issue(pki.Identity{Role: pki.RoleAcceptor, Acceptor: id, Generation: self.Generation, Name: pki.AcceptorName(id)}, &s)
}

// Service issues the profile of a participant that votes for the given services.
func (a *Authority) Service(services ...string) (*Profile, error) {
	id := pki.Identity{Role: pki.RoleService, Services: services}
	if len(services) > 0 {
		id.Name = services[0]
	}
	return a.issue(id, nil)
}

// Client issues the profile of a client that may address the given services, or all if none is given.
func (a *Authority) Client(name string, services ...string) (*Profile, error) {
	return a.issue(pki.Identity{Role: pki.RoleClient, Name: name, Services: services}, nil)
}

// Admin issues an operator's profile.
func (a *Authority) Admin(name string) (*Profile, error) {
	return a.issue(pki.Identity{Role: pki.RoleAdmin, Name: name}, nil)
}

func (a *Authority) issue(id pki.Identity, server *ServerSettings) (*Profile, error) {
	_, term := a.trust.Terms(a.CA(), id.Holder())
	p, err := a.profile(a.ca, id, term, server)
	if err != nil {
		return nil, err
	}
	c := p.Credential()
	a.issuing.Lock()
	defer a.issuing.Unlock()
	if id.Role == pki.RoleService {
		if err := a.addServices(id.Services); err != nil {
			return nil, err
		}
	}
	for i, earlier := range a.Issued {
		if id.Generation > 0 && earlier.Holder == c.Holder { // an acceptor has one machine
			a.Issued[i].Replaced = true
		}
	}
	a.Issued = append(a.Issued, Issue{Credential: c, Generation: id.Generation, Services: severalNames(id)})
	return p, nil
}

// addServices refuses a service that a transaction's id could not tell from one that was ever issued.
// For any two names the odds of that are one in four billion.
func (a *Authority) addServices(services []string) error {
	all := slices.Compact(slices.Sorted(slices.Values(slices.Concat(a.services, services))))
	names := make(map[protocol.ServiceTag]string, len(all))
	for _, name := range all {
		tag := protocol.TagOf(name)
		if other, taken := names[tag]; taken {
			return fmt.Errorf("the service names %q and %q have the same checksum, and transaction ids use it to tell services apart: choose another name", name, other)
		}
		names[tag] = name
	}
	a.services = all
	return nil
}

func (a *Authority) profile(ca *pki.CA, id pki.Identity, term pki.KeyID, server *ServerSettings) (*Profile, error) {
	if a.ValidFor < 0 {
		return nil, fmt.Errorf("a credential cannot be valid for %v", a.ValidFor)
	}
	if err := id.Check(); err != nil {
		return nil, err
	}
	p := &Profile{Cluster: a.Cluster, Identity: id, Server: server, ca: ca.Cert, trust: a.trust, issuer: a.issuer}
	if p.SetAcceptors(slices.Clone(a.Acceptors)); server != nil {
		p.GroupSize = a.SizeOf(protocol.AcceptorID(id.Acceptor).Group())
	}
	err := p.check()
	if err == nil {
		p.credential, err = ca.IssueInTerm(a.Cluster, id, a.ValidFor, term)
	}
	if err != nil {
		return nil, err
	}
	return p, nil
}
