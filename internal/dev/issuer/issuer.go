// Package issuer stands in for cert-manager or SPIRE in tests. It uses nothing of Keelwright's, and its
// certificates look like theirs: no subject, one URI, both usages, and an intermediate below the root.
package issuer

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"net/url"
	"os"
	"path/filepath"
	"time"
)

// A CA is a root or an intermediate.
type CA struct {
	Root []byte // in PEM

	cert  *x509.Certificate
	key   crypto.Signer
	chain []byte // what follows a certificate that it issues
}

// NewKey returns the kind of key that SPIRE makes.
func NewKey() crypto.Signer { return must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)) }

// New returns an intermediate of a new root.
func New() *CA { return (*CA)(nil).Intermediate().Intermediate() }

// Intermediate returns a new CA below this one, or a root if this is nil.
func (ca *CA) Intermediate() *CA {
	next := &CA{key: NewKey()}
	template := &x509.Certificate{
		Subject: pkix.Name{Organization: []string{"SPIFFE"}, SerialNumber: rand.Text()}, NotAfter: time.Now().Add(24 * time.Hour),
		IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
	}
	if ca == nil {
		next.cert, next.Root = (&CA{cert: template, key: next.key}).sign(template, next.key)
	} else {
		next.cert, next.chain = ca.sign(template, next.key)
		next.Root = ca.Root
	}
	return next
}

// Renewed returns a root's certificate in PEM, with the same key and another end.
func (ca *CA) Renewed(end time.Time) []byte {
	template := *ca.cert
	template.NotAfter = end
	_, root := ca.sign(&template, ca.key)
	return root
}

func (ca *CA) sign(template *x509.Certificate, key crypto.Signer) (*x509.Certificate, []byte) {
	der := must(x509.CreateCertificate(rand.Reader, template, ca.cert, key.Public(), ca.key))
	return must(x509.ParseCertificate(der)), append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), ca.chain...)
}

// Files are tls.crt, tls.key and ca.crt.
type Files map[string][]byte

// Issue certifies a key for an hour, unless adjust says otherwise.
func (ca *CA) Issue(uri string, key crypto.Signer, adjust ...func(*x509.Certificate)) Files {
	template := &x509.Certificate{
		URIs: []*url.URL{must(url.Parse(uri))}, NotBefore: time.Now().Add(-10 * time.Second), NotAfter: time.Now().Add(time.Hour),
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
		BasicConstraintsValid: true,
	}
	for _, f := range adjust {
		f(template)
	}
	_, chain := ca.sign(template, key)
	return Files{"tls.crt": chain, "tls.key": pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(key))}), "ca.crt": ca.Root}
}

// Write overwrites the files in a folder, one after another.
func (f Files) Write(dir string) error {
	err := os.MkdirAll(dir, 0o700)
	for name, content := range f {
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, name), content, 0o600))
	}
	return err
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
