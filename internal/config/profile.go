// Package config reads, writes and issues the files that configure a cluster's processes.
//
// Every process is given one [Profile]: a self-contained TOML file with the acceptors' addresses,
// the cluster's CA, and the process's own certificate and key. What the process may do is in the
// certificate (see [pki.Identity]), so editing the file gains nothing. An [Authority] issues profiles,
// and signs the [pki.Trust] list that revokes them. A running process keeps up with both in a
// [Keyring]. A profile may instead name PEM files, which an external [pki.Issuer] keeps.
package config

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"strconv"
	"time"

	"github.com/keelwright/keelwright/internal/pki"
)

const (
	// DefaultRetention is how long outcomes are kept unless a profile says otherwise.
	DefaultRetention = time.Hour
	// DefaultVoteDeadline is how long a service has to vote unless a profile says otherwise.
	DefaultVoteDeadline = 3 * time.Second
	// MaxVoteDeadline leaves one of the five seconds within which locks must be released, to save an abort and
	// announce it.
	MaxVoteDeadline = 4 * time.Second
	// maxGroupSize is what an acceptor's id has room for.
	maxGroupSize = 15
)

// An Acceptor is one member of the cluster.
type Acceptor struct {
	ID      uint16 `toml:"id"`      // 16 times its group, plus its number there from 0
	Address string `toml:"address"` // host:port, for both UDP and TCP

	Zone       string `toml:"zone,omitempty"`       // machines that may fail together
	Generation uint64 `toml:"generation,omitempty"` // rises when its machine is replaced
}

// A Profile is all that one process needs to take part in a cluster.
type Profile struct {
	Cluster   string // a random name, the same in all of the cluster's profiles
	Identity  pki.Identity
	GroupSize int             // of an acceptor's own group; for anybody else, of the largest that is listed
	Acceptors []Acceptor      // by id; any one that runs tells of the rest
	Server    *ServerSettings // for acceptors and spares only

	ca         *x509.Certificate
	credential tls.Certificate
	trust      *pki.Trust
	path       string      // empty unless it was loaded
	revoked    []pki.KeyID // what was in the file beside it then; see revoked.go

	seatCertificate *tls.Certificate // shown in place of the credential, in a seat that the group has given

	// See pem.go.
	issuer   *pki.Issuer    // nil unless an external one is trusted
	files    PEMFiles       // those that it names
	external pki.Credential // set if the credential is the issuer's
	text     []byte         // kept if it names files and is in none itself
}

// ServerSettings are the part of a profile that only an acceptor has.
type ServerSettings struct {
	Listen       string        // host:port; by default the acceptor's own address
	Dir          string        // the data directory; [Load] resolves it against the profile's folder
	Retention    time.Duration // how long outcomes can be looked up
	VoteDeadline time.Duration // how long a service has to vote
	SpareAfter   time.Duration // how long a seat is silent before it is given to a spare; 0 is the default

	Address, Zone string // of a spare

	Services   []string // those issued so far; any other becomes known when it connects
	GroupToken uint64   // see [protocol.Group]
}

// TLS returns a new configuration for mutual TLS 1.3, good for either end of a connection.
// The end that dials sets ServerName to an [pki.AcceptorName]. It knows only what the profile does,
// so a process that stays up uses a [Keyring].
func (p *Profile) TLS() *tls.Config {
	if p.issuer != nil {
		return NewKeyring(p, time.Now).TLS()
	}
	roots := p.trust.Pool()
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{p.credential},
		RootCAs:                roots,
		ClientCAs:              roots,
		ClientAuth:             tls.RequireAndVerifyClientCert,
		SessionTicketsDisabled: true,
		VerifyConnection: func(s tls.ConnectionState) (err error) {
			if len(s.VerifiedChains) > 0 { // unless the caller has asked for no certificate
				_, err = p.trust.Accept(s.VerifiedChains[0])
			}
			return err
		},
	}
}

// Path is the file that the profile was loaded from, if it was.
func (p *Profile) Path() string { return p.path }

// Credential describes the profile's certificate.
func (p *Profile) Credential() pki.Credential {
	if p.external.Key != "" {
		return p.external
	}
	return pki.CredentialOf(p.ownIdentity(), p.credential.Leaf, p.ca)
}

// Inform gives the profile an authority's latest list and its external issuer, and reports whether that is news.
func (p *Profile) Inform(a *Authority) bool {
	news := a.trust.Supersedes(p.trust)
	if news {
		p.trust = a.trust
	}
	// A profile that names files of its own has been set up by hand.
	if p.files == (PEMFiles{}) && !sameIssuer(p.issuer, a.issuer) {
		p.issuer, news = a.issuer, true
	}
	return news
}

func (p *Profile) check() error {
	if err := cmp.Or(CheckGroupSize(p.GroupSize), checkAcceptors(p.Acceptors)); err != nil {
		return err
	}
	switch isAcceptor := p.Identity.Role == pki.RoleAcceptor; {
	case p.Identity.Role == pki.RoleSpare:
		return p.checkSpare()
	case !isAcceptor && p.Server != nil:
		return fmt.Errorf("[server] is for acceptors, and this credential has the %s role", p.Identity.Role)
	case !isAcceptor && largestGroup(p.Acceptors) > p.GroupSize:
		return fmt.Errorf("group_size is %d, but by the ids that are listed a group has at least %d", p.GroupSize, largestGroup(p.Acceptors))
	case !isAcceptor:
		return nil
	case p.Server == nil:
		return errors.New("an acceptor's profile needs a [server] section")
	case p.Self().Address == "":
		return fmt.Errorf("acceptor %d is not among those that its own profile lists", p.Identity.Acceptor)
	case len(InGroup(p.Acceptors, p.Self().Group())) != p.GroupSize, largestGroup(InGroup(p.Acceptors, p.Self().Group())) != p.GroupSize:
		return fmt.Errorf("an acceptor's profile must list all %d acceptors of its group", p.GroupSize)
	case p.Self().Generation != p.Identity.Generation:
		return fmt.Errorf("acceptor %d is listed with another generation than its certificate has", p.Identity.Acceptor)
	}
	return p.Server.check()
}

func (s *ServerSettings) check() error {
	switch {
	case s.Dir == "":
		return errors.New("server.dir must name the data directory")
	case s.Retention <= 0:
		return fmt.Errorf("the retention must be positive, not %v", s.Retention)
	case s.SpareAfter != 0 && s.SpareAfter < MinSpareAfter:
		return fmt.Errorf("spare_after must be at least %v, not %v", MinSpareAfter, s.SpareAfter)
	case s.VoteDeadline <= 0:
		return fmt.Errorf("the vote deadline must be positive, not %v", s.VoteDeadline)
	case s.VoteDeadline > MaxVoteDeadline:
		return fmt.Errorf("a vote deadline of %v is too long to release every lock within 5s (promise P4): use at most %v", s.VoteDeadline, MaxVoteDeadline)
	}
	if _, err := hostOf(s.Listen); err != nil {
		return fmt.Errorf("server.listen: %w", err)
	}
	return pki.CheckServices(s.Services)
}

// CheckGroupSize reports whether a group can have n acceptors.
func CheckGroupSize(n int) error {
	switch {
	case n < 1 || n > maxGroupSize:
		return fmt.Errorf("a group has 1 to %d acceptors, usually 6 or 3, not %d", maxGroupSize, n)
	case n%2 == 0 && n != 4 && n != 6: // two survive no failure, and larger even groups have not been through the model
		return fmt.Errorf("a group has 4, 6 or an odd number of acceptors, not %d", n)
	}
	return nil
}

func hostOf(address string) (string, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return "", fmt.Errorf("the address %q is not host:port", address)
	}
	if n, err := strconv.ParseUint(port, 10, 16); err != nil || n == 0 {
		return "", fmt.Errorf("the address %q needs a port from 1 to 65535", address)
	}
	return host, nil
}
