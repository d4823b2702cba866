package pki

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// maxIntermediates is how many CAs may stand between an external certificate and its root.
const maxIntermediates = 4

// maxIssuerLead is how far ahead of ours an issuer's clock may be. Some do not backdate what they sign, and its holder uses it at once.
const maxIssuerLead = time.Minute

// An Issuer is an external source of certificates, such as cert-manager or SPIRE. It can vouch for a
// holder of any role. It cannot sign a trust list, so it cannot undo a revocation. It is never altered.
type Issuer struct {
	TrustDomain string
	Roots       []*x509.Certificate
}

// NewIssuer trusts the CAs in a PEM bundle, for the SPIFFE IDs of one trust domain.
func NewIssuer(trustDomain string, bundle []byte) (*Issuer, error) {
	if trustDomain == "" || len(trustDomain) > 255 || strings.Trim(trustDomain, "abcdefghijklmnopqrstuvwxyz0123456789.-_") != "" {
		return nil, fmt.Errorf("the trust domain %.80q is not a name such as example.com, in lower case and without spiffe://", trustDomain)
	}
	roots, err := ParseCertificates(bundle)
	if err != nil {
		return nil, fmt.Errorf("the CA bundle: %w", err)
	}
	for _, root := range roots {
		if !root.IsCA {
			return nil, fmt.Errorf("the CA bundle holds a certificate that is not a CA's (subject %q)", root.Subject)
		}
	}
	return &Issuer{trustDomain, roots}, nil
}

// ParseCertificates reads PEM. A block that is cut short is an error, since the file may be half written.
func ParseCertificates(text []byte) (certs []*x509.Certificate, _ error) {
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != "CERTIFICATE" {
			return nil, fmt.Errorf("it holds a %.40q where only certificates belong", block.Type)
		}
		cert, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, err
		}
		certs = append(certs, cert)
	}
	if len(certs) == 0 || len(certs) != bytes.Count(text, []byte("-----BEGIN")) {
		return nil, errors.New("it is not one or more whole certificates in PEM")
	}
	return certs, nil
}

// Trusts reports whether a root is in the bundle. A nil issuer has none.
func (i *Issuer) Trusts(root KeyID) bool {
	return i != nil && slices.ContainsFunc(i.Roots, func(c *x509.Certificate) bool { return KeyOf(c) == root })
}

// Verify decides on an external certificate, which its intermediates follow in order. It must be the
// named acceptor's if there is a name. Its DNS names mean nothing, since an issuer gives those out for
// other purposes. The caller must still see that it has not been revoked.
func (i *Issuer) Verify(cluster string, chain []*x509.Certificate, serverName string, now time.Time) (Credential, error) {
	leaf := chain[0]
	id, err := i.identityOf(cluster, leaf)
	if err == nil && serverName != "" && (id.Role != RoleAcceptor || id.Name != serverName) {
		err = fmt.Errorf("it is that of %s, not of %s", id.Holder(), serverName)
	}
	if err == nil {
		chain, err = i.anchor(chain)
	}
	if err != nil {
		return Credential{}, fmt.Errorf("%w: %w", ErrForeign, err)
	}
	latest := now.Add(maxIssuerLead)
	for _, cert := range chain {
		if cert.NotBefore.After(now) && cert.NotBefore.Before(latest) {
			now = cert.NotBefore
		}
	}
	verified, err := verifyChain(leaf, x509.VerifyOptions{Roots: poolOf(i.Roots), Intermediates: poolOf(chain[1:]), CurrentTime: now}, serverName != "")
	if err != nil {
		return Credential{}, err
	}
	c := CredentialOf(id, verified...)
	c.HolderID = AccountOf(id, leaf)
	return c, nil
}

func (i *Issuer) identityOf(cluster string, leaf *x509.Certificate) (Identity, error) {
	switch {
	case !External(leaf):
		return Identity{}, errors.New("it does not carry exactly one spiffe:// URI")
	case i == nil:
		return Identity{}, errors.New("it has a SPIFFE ID, and this process's profile trusts no external issuer: see `keelwright trust-issuer --help`")
	case leaf.IsCA:
		return Identity{}, errors.New("it is a CA's")
	case leaf.URIs[0].Host != i.TrustDomain:
		return Identity{}, fmt.Errorf("it is for the trust domain %.80q, not %q", leaf.URIs[0].Host, i.TrustDomain)
	}
	id, theirs, err := parseSPIFFE(leaf.URIs[0])
	if err == nil && theirs != cluster {
		err = fmt.Errorf("it is for cluster %.80q, not %q", theirs, cluster)
	}
	return id, err
}

// anchor returns a chain as far as the certificate that a root has signed. It checks signatures from
// the root down, so a stranger cannot have us compute with keys of their own, which may be huge.
func (i *Issuer) anchor(chain []*x509.Certificate) ([]*x509.Certificate, error) {
	signs := func(ca, cert *x509.Certificate) bool {
		return bytes.Equal(ca.RawSubject, cert.RawIssuer) && cert.CheckSignatureFrom(ca) == nil
	}
	top := slices.IndexFunc(chain[:min(len(chain), 1+maxIntermediates)], func(cert *x509.Certificate) bool {
		return slices.ContainsFunc(i.Roots, func(root *x509.Certificate) bool { return signs(root, cert) })
	})
	n := top
	for n > 0 && signs(chain[n], chain[n-1]) {
		n--
	}
	if n != 0 {
		return nil, fmt.Errorf("it does not lead to a CA in the bundle (its intermediates must follow it in order, %d at most)", maxIntermediates)
	}
	return chain[:top+1], nil
}
