package config

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"reflect"
	"sync"
	"time"

	"github.com/keelwright/keelwright/internal/pki"
)

// A Keyring is a running process's credential and trust list. Both can change while it runs: the
// credential when its profile is rewritten, and the list whenever it hears of a newer one. It is
// safe for concurrent use.
type Keyring struct {
	clock func() time.Time

	mu         sync.Mutex
	profile    *Profile
	text       []byte // of the profile's file, when it was last read
	trust      *pki.Trust
	changed    chan struct{}
	rejections Rejections
}

// Rejections count the handshakes, requests and sessions that a [Keyring] has turned away.
type Rejections struct {
	Foreign, Expired, Revoked, WrongRole uint64
}

// NewKeyring begins with a profile's credential and list. The clock is the wall's.
func NewKeyring(p *Profile, clock func() time.Time) *Keyring {
	return &Keyring{clock: clock, profile: p, trust: p.trust, changed: make(chan struct{})}
}

// TLS is like [Profile.TLS], but every handshake uses the latest credential and list.
func (k *Keyring) TLS() *tls.Config { return k.AcceptorTLS(func(pki.Identity) bool { return false }) }

// AcceptorTLS is like [Keyring.TLS], but a machine that has been replaced may finish its handshake
// although its key is revoked. A refusal could not tell it to stop, and the listener must do no more.
func (k *Keyring) AcceptorTLS(replaced func(pki.Identity) bool) *tls.Config {
	// crypto/tls takes only a fixed set of CAs, so VerifyConnection does all of the verifying.
	listening := &tls.Config{
		MinVersion:             tls.VersionTLS13,
		SessionTicketsDisabled: true,
		ClientAuth:             tls.RequireAnyClientCert,
		GetCertificate:         func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &k.latest().credential, nil },
		VerifyConnection: func(s tls.ConnectionState) error {
			_, err := k.Verify(s.PeerCertificates[0], "")
			if errors.Is(err, pki.ErrRevoked) {
				if id, _ := pki.IdentityOf(s.PeerCertificates[0]); replaced(id) {
					return nil
				}
			}
			return err
		},
	}
	return &tls.Config{
		MinVersion:           tls.VersionTLS13,
		GetConfigForClient:   func(*tls.ClientHelloInfo) (*tls.Config, error) { return listening, nil },
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &k.latest().credential, nil },
		InsecureSkipVerify:   true,
		VerifyConnection: func(s tls.ConnectionState) error {
			if s.ServerName == "" {
				return errors.New("a dialer must name the acceptor that it expects")
			}
			_, err := k.Verify(s.PeerCertificates[0], s.ServerName)
			return err
		},
	}
}

// Verify decides on a peer's certificate, which must be that of the named acceptor if there is a name.
func (k *Keyring) Verify(cert *x509.Certificate, serverName string) (pki.Credential, error) {
	trust, _ := k.Trust()
	c, err := trust.Verify(cert, serverName, k.clock())
	return c, k.count(err)
}

// Require is like Verify, and also demands a role.
func (k *Keyring) Require(cert *x509.Certificate, role pki.Role) error {
	if _, err := k.Verify(cert, ""); err != nil {
		return err
	}
	if id, _ := pki.IdentityOf(cert); id.Role != role {
		return k.count(fmt.Errorf("%w: this needs the %s role", errWrongRole, role))
	}
	return nil
}

var errWrongRole = errors.New("the credential does not allow it")

// Recheck reports whether a credential that was verified is still good. It is cheap.
func (k *Keyring) Recheck(c pki.Credential) error {
	switch trust, _ := k.Trust(); {
	case trust.Revokes(c.Key):
		return k.count(pki.ErrRevoked)
	case !trust.Trusts(c.CA):
		return k.count(fmt.Errorf("%w: its CA has been retired", pki.ErrForeign))
	case c.Expired(k.clock()):
		return k.count(pki.ErrExpired)
	}
	return nil
}

func (k *Keyring) count(err error) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	switch {
	case errors.Is(err, pki.ErrRevoked):
		k.rejections.Revoked++
	case errors.Is(err, pki.ErrExpired):
		k.rejections.Expired++
	case errors.Is(err, errWrongRole):
		k.rejections.WrongRole++
	case err != nil:
		k.rejections.Foreign++
	}
	return err
}

// Rejections returns the counts so far.
func (k *Keyring) Rejections() Rejections {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.rejections
}

func (k *Keyring) latest() *Profile {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.profile
}

// Own describes the credential that new handshakes show.
func (k *Keyring) Own() pki.Credential { return k.latest().Credential() }

// Trust returns the latest list, and a channel that is closed when there is a later.
func (k *Keyring) Trust() (*pki.Trust, <-chan struct{}) {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.trust, k.changed
}

// Offer takes a signed list from anybody, and keeps it if it is authentic and newer.
func (k *Keyring) Offer(signed []byte) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if len(signed) > 0 && bytes.Equal(signed, k.trust.Signed) || pki.VersionOf(signed) < k.trust.Version {
		return nil // an old one may be signed by a CA that has gone
	}
	t, err := pki.ParseTrust(k.trust.Cluster, signed, k.trust)
	if err == nil {
		k.keep(t)
	}
	return err
}

// Restore takes a list that this process saved, which may be signed by a CA that its profile
// has never heard of.
func (k *Keyring) Restore(signed []byte) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	t, err := pki.ParseTrust(k.trust.Cluster, signed, nil)
	if err == nil {
		k.keep(t)
	}
	return err
}

func (k *Keyring) keep(t *pki.Trust) {
	if t.Newer(k.trust) {
		close(k.changed)
		k.trust, k.changed = t, make(chan struct{})
	}
}

// Reload reads the profile's file again, and reports whether it has a new credential. A file that
// is missing changes nothing. One that is wrong changes nothing either, and is reported once.
func (k *Keyring) Reload() (renewed bool, err error) {
	text, err := os.ReadFile(k.latest().path)
	if err != nil {
		return false, nil
	}
	k.mu.Lock()
	seen := bytes.Equal(text, k.text)
	k.text = text
	k.mu.Unlock()
	if seen {
		return false, nil
	}
	p, err := parseProfile(text)
	if err != nil {
		return false, err
	}

	k.mu.Lock()
	defer k.mu.Unlock()
	if p.Cluster != k.profile.Cluster || !reflect.DeepEqual(p.Identity, k.profile.Identity) {
		return false, errors.New("the profile now names another holder or other services, which takes a restart")
	}
	renewed = !p.credential.Leaf.Equal(k.profile.credential.Leaf)
	p.path, k.profile = k.profile.path, p
	k.keep(p.trust)
	return renewed, nil
}
