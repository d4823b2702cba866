package config

import (
	"bytes"
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/keelwright/keelwright/internal/pki"
)

// An Issue is a line in an authority's ledger, which lets a credential be revoked by name.
type Issue struct {
	pki.Credential
	Replaced   bool   `json:"replaced,omitempty" toml:"replaced,omitempty"` // its holder has been given another
	Generation uint64 `json:"-" toml:"generation,omitempty"`                // an acceptor's
}

// Trust is the latest list that the authority has signed or learned of.
func (a *Authority) Trust() *pki.Trust { return a.trust }

// CA names the CA that issues now.
func (a *Authority) CA() pki.KeyID { return a.ca.Key() }

// Rotating reports whether two CAs are trusted.
func (a *Authority) Rotating() bool { return a.outgoing != nil }

// known is the CA that every process is sure to trust.
func (a *Authority) known() *pki.CA { return cmp.Or(a.outgoing, a.ca) }

// Envoy issues an admin's profile that is meant never to be saved, with which the holder of the
// authority can reach the acceptors whatever has been revoked.
func (a *Authority) Envoy() (*Profile, error) {
	return a.profile(a.known(), pki.Identity{Role: pki.RoleAdmin, Name: "authority"}, nil)
}

// Learn takes the cluster's list if that is newer, as it is when the authority has come from a
// backup. Signing on from an older one would undo revocations.
func (a *Authority) Learn(signed []byte) error {
	if signed == nil || bytes.Equal(signed, a.trust.Signed) || pki.VersionOf(signed) < a.trust.Version {
		return nil
	}
	t, err := pki.ParseTrust(a.Cluster, signed, a.trust)
	if err == nil && !slices.EqualFunc(t.CAs, a.trust.CAs, (*x509.Certificate).Equal) {
		err = errors.New("the cluster's CA has been rotated since")
	}
	if errors.Is(err, pki.ErrVersion) {
		return err
	} else if err != nil {
		return fmt.Errorf("this copy of the authority is out of date, so use the one that made the last change: %w", err)
	}
	ours := a.trust.Revoked
	if !t.Newer(a.trust) {
		t, ours = a.trust, t.Revoked
	}
	a.trust = t
	return a.Revoke(ours...)
}

// Revoke adds keys to the list.
func (a *Authority) Revoke(keys ...pki.KeyID) error {
	keys = slices.DeleteFunc(slices.Clone(keys), a.trust.Revokes)
	if len(keys) == 0 {
		return nil
	}
	if slices.ContainsFunc(keys, a.trust.Trusts) {
		return errors.New("that is a CA's key, and a CA is not revoked but rotated")
	}
	if slices.ContainsFunc(keys, a.issuer.Trusts) {
		return errors.New("that is the key of an external issuer's root, which is not revoked but removed from every bundle")
	}
	return a.sign(a.trust.CAs, append(keys, a.trust.Revoked...), a.known())
}

// RevokeAcceptor revokes every key that has been issued to an acceptor so far, and the external
// certificates of the same machines and of those with the given generations.
func (a *Authority) RevokeAcceptor(id uint16, generations ...uint64) error {
	holder := acceptorHolder(id)
	keys := a.holderIDs(holder, generations...)
	for _, issue := range a.Issued {
		if issue.Holder == holder {
			keys = append(keys, issue.Key)
		}
	}
	return a.Revoke(keys...)
}

func (a *Authority) sign(cas []*x509.Certificate, revoked []pki.KeyID, signer *pki.CA) error {
	t, err := a.trust.Next(cas, revoked, signer.Signer)
	if err == nil {
		a.trust = t
	}
	return err
}

// BeginRotation has a new CA issue from now on. Both are trusted until [Authority.FinishRotation].
func (a *Authority) BeginRotation(next *pki.CA) error {
	switch {
	case a.Rotating():
		return errors.New("a rotation of the CA is under way: finish that first")
	case a.trust.Trusts(next.Key()):
		return errors.New("the new CA needs a new key")
	}
	if err := a.sign([]*x509.Certificate{a.ca.Cert, next.Cert}, a.trust.Revoked, a.ca); err != nil {
		return err
	}
	a.ca, a.outgoing = next, a.ca
	return nil
}

// FinishRotation stops trusting the outgoing CA, and forgets all that it issued.
func (a *Authority) FinishRotation() error {
	if !a.Rotating() {
		return nil
	}
	gone := func(i Issue) bool { return i.CA != a.CA() }
	revoked := slices.DeleteFunc(slices.Clone(a.trust.Revoked), func(key pki.KeyID) bool {
		return slices.ContainsFunc(a.Issued, func(i Issue) bool { return i.Key == key && gone(i) })
	})
	if err := a.sign([]*x509.Certificate{a.ca.Cert}, revoked, a.ca); err != nil {
		return err
	}
	a.outgoing, a.Issued = nil, slices.DeleteFunc(a.Issued, gone)
	return nil
}

// Renew reads a profile, and returns it with a new key and certificate for the same holder, and a
// description of the old, which stays good until it is revoked.
func (a *Authority) Renew(path string) (renewed *Profile, old pki.Credential, err error) {
	p, err := a.readIssued(path)
	if err != nil {
		return nil, old, err
	}
	old = p.Credential()
	if p.credential, err = a.ca.Issue(a.Cluster, p.Identity, a.ValidFor); err != nil {
		return nil, old, err
	}
	p.Inform(a)
	p.ca, p.trust = a.ca.Cert, a.trust
	a.Issued = slices.DeleteFunc(a.Issued, func(i Issue) bool { return i.Key == old.Key })
	a.Issued = append(a.Issued, Issue{old, true, p.Identity.Generation}, Issue{p.Credential(), false, p.Identity.Generation})
	return p, old, nil
}

// readIssued reads a profile that one of the authority's CAs has issued. Unlike [Load], it leaves the
// data directory relative.
func (a *Authority) readIssued(path string) (*Profile, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	p, err := parseProfile(text, sourceBeside(path))
	switch {
	case err != nil:
		return nil, fmt.Errorf("profile %s: %w", path, err)
	case p.files.Key != "":
		return nil, fmt.Errorf("%s takes its credential from PEM files, which their issuer renews", path)
	case p.Cluster != a.Cluster || !a.trust.Trusts(p.Credential().CA): // or anybody could write a profile of their own, and have it made real
		return nil, fmt.Errorf("%s was not issued by a CA that this cluster trusts: issue a new one", path)
	}
	return p, nil
}
