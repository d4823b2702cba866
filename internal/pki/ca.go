package pki

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"net/url"
	"time"
)

// Unless it is asked otherwise, a certificate is valid at any date: a machine whose wall clock is
// wrong must still learn its outcomes.
var (
	always  = time.Unix(0, 0)
	forever = time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC)
)

// A CA signs credentials.
type CA struct {
	Cert   *x509.Certificate
	Signer crypto.Signer
}

// GenerateCA makes a CA that never expires.
func GenerateCA() (*CA, error) {
	root, err := (*CA)(nil).certify(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "Keelwright CA"},
		NotAfter:              forever,
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	})
	if err != nil {
		return nil, err
	}
	return CAOf(root), nil
}

// CAOf returns the CA that a certificate and its key make. Unlike [ImportCA], it checks nothing.
func CAOf(pair tls.Certificate) *CA { return &CA{pair.Leaf, pair.PrivateKey.(crypto.Signer)} }

// Key names the CA.
func (ca *CA) Key() KeyID { return KeyOf(ca.Cert) }

// ImportCA takes the user's own CA, a root or an intermediate, in PEM. Its issuers may follow its
// certificate. They are checked here, and have no say in the cluster afterwards.
func ImportCA(chainPEM, keyPEM []byte) (*CA, error) {
	pair, err := tls.X509KeyPair(chainPEM, keyPEM)
	if err != nil {
		return nil, fmt.Errorf("the CA's certificate must come first, and match its key: %w", err)
	}
	ca := CAOf(pair)
	if !ca.Cert.IsCA {
		return nil, errors.New("the certificate is not a CA's: it lacks CA:TRUE in its basic constraints")
	}
	opts := x509.VerifyOptions{Roots: x509.NewCertPool(), Intermediates: x509.NewCertPool()}
	for i, der := range pair.Certificate {
		cert, err := x509.ParseCertificate(der)
		if err != nil {
			return nil, err
		}
		opts.Intermediates.AddCert(cert)
		if i == len(pair.Certificate)-1 {
			opts.Roots.AddCert(cert)
		}
	}
	if err := ca.try(opts); err != nil {
		return nil, fmt.Errorf("this CA cannot issue an acceptor's certificate: %w", err)
	}
	return ca, nil
}

// try issues a certificate and verifies it, since dates, usages and name constraints are better
// found wanting now than in a handshake.
func (ca *CA) try(opts x509.VerifyOptions) error {
	trial, err := ca.Issue("trial", Identity{Role: RoleAcceptor, Name: AcceptorName(0)}, 0)
	if err != nil {
		return err
	}
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth} {
		opts.KeyUsages = []x509.ExtKeyUsage{usage}
		if _, err := trial.Leaf.Verify(opts); err != nil {
			return err
		}
	}
	return nil
}

// Issue makes a credential, which lasts as long as the CA if validFor is 0.
func (ca *CA) Issue(cluster string, id Identity, validFor time.Duration) (tls.Certificate, error) {
	return ca.IssueInTerm(cluster, id, validFor, "")
}

// IssueInTerm is like [CA.Issue], for a credential that ends with a term of its holder's.
func (ca *CA) IssueInTerm(cluster string, id Identity, validFor time.Duration, term KeyID) (tls.Certificate, error) {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: id.Name, SerialNumber: string(term)},
		URIs:        []*url.URL{id.URI(cluster)},
		NotAfter:    ca.Cert.NotAfter,
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if end := time.Now().Add(validFor); validFor != 0 && end.Before(template.NotAfter) {
		template.NotAfter = end
	}
	if id.Role == RoleAcceptor { // nobody else can answer a dial, whatever they are called
		template.DNSNames = []string{id.Name}
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	return ca.certify(template)
}

// certify makes a key and its certificate, which signs itself if ca is nil.
func (ca *CA) certify(template *x509.Certificate) (tls.Certificate, error) {
	public, private, err := ed25519.GenerateKey(rand.Reader)
	if err != nil {
		return tls.Certificate{}, err
	}
	if ca == nil {
		ca = &CA{template, private}
	}
	template.NotBefore = always
	der, err := x509.CreateCertificate(rand.Reader, template, ca.Cert, public, ca.Signer)
	if err != nil {
		return tls.Certificate{}, err
	}
	leaf, err := x509.ParseCertificate(der)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: private, Leaf: leaf}, err
}
