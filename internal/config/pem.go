package config

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/pki"
)

// PEMFiles are where an external issuer keeps a process's credential. A relative path starts at the profile's folder.
type PEMFiles struct{ Certificate, Key, Bundle string }

type issuerFile struct {
	TrustDomain string `toml:"trust_domain"`
	Bundle      string `toml:"bundle,multiline,omitempty"`
	BundleFile  string `toml:"bundle_file,omitempty"`
}

// A source reads the files that make up a profile, and remembers what was in them. It compares
// content and opens each by its name, so it sees a change however that was made: in place, by a
// rename, or by swapping a link above the file, as Kubernetes does.
type source struct {
	dir  string
	seen map[string][]byte // by path; empty for a file that could not be read
}

func sourceBeside(profile string) *source {
	return &source{filepath.Dir(profile), map[string][]byte{}}
}

func (s *source) read(name string) ([]byte, error) {
	if !filepath.IsAbs(name) {
		name = filepath.Join(s.dir, name)
	}
	content, err := os.ReadFile(name)
	if s.seen[name] = content; err != nil {
		return nil, errors.New(err.Error()) // not to be taken for a profile that does not exist
	}
	return content, nil
}

func (s *source) changed() bool {
	for path, before := range s.seen {
		if content, _ := os.ReadFile(path); !bytes.Equal(content, before) {
			return true
		}
	}
	return false
}

func (f *issuerFile) parse(src *source) (*pki.Issuer, error) {
	switch {
	case f == nil:
		return nil, nil
	case (f.Bundle == "") == (f.BundleFile == ""):
		return nil, errors.New("[issuer] needs either bundle or bundle_file")
	case f.Bundle != "":
		return pki.NewIssuer(f.TrustDomain, []byte(f.Bundle))
	}
	bundle, err := src.read(f.BundleFile)
	if err != nil {
		return nil, fmt.Errorf("issuer.bundle_file: %w", err)
	}
	return pki.NewIssuer(f.TrustDomain, bundle)
}

func issuerFileOf(issuer *pki.Issuer, bundleFile string) *issuerFile {
	if issuer == nil {
		return nil
	}
	f := &issuerFile{TrustDomain: issuer.TrustDomain, BundleFile: bundleFile}
	for i := 0; bundleFile == "" && i < len(issuer.Roots); i++ {
		f.Bundle += certificatePEM(issuer.Roots[i])
	}
	return f
}

func sameIssuer(a, b *pki.Issuer) bool {
	return a == b || a != nil && b != nil && a.TrustDomain == b.TrustDomain && slices.EqualFunc(a.Roots, b.Roots, (*x509.Certificate).Equal)
}

// readPEM takes the credential from the files that the profile names. It refuses one that peers
// would refuse, so that a running process keeps a good credential instead.
func (p *Profile) readPEM(c credentialFile, src *source) error {
	switch {
	case c.CertificateFile == "" || c.KeyFile == "" || c.Certificate != "" || c.Key != "":
		return errors.New("[credential] needs either certificate and key, or certificate_file and key_file")
	case p.issuer == nil:
		return errors.New("credential.certificate_file needs an [issuer] section: make the profile with `keelwright pem-profile`")
	}
	p.files.Certificate, p.files.Key = c.CertificateFile, c.KeyFile
	text, textErr := src.read(c.CertificateFile)
	key, keyErr := src.read(c.KeyFile)
	if err := errors.Join(textErr, keyErr); err != nil {
		return err
	}
	chain, err := pki.ParseCertificates(text)
	if err != nil {
		return fmt.Errorf("%s: %w", c.CertificateFile, err)
	}
	if p.credential, err = tls.X509KeyPair(text, key); err != nil {
		return fmt.Errorf("%s and %s: %w", c.CertificateFile, c.KeyFile, err)
	}
	// The issuer's clock may be ahead of ours, and the files are not read again until they change.
	now := time.Now()
	for _, cert := range chain {
		if cert.NotBefore.After(now) {
			now = cert.NotBefore
		}
	}
	if p.external, err = p.issuer.Verify(p.Cluster, chain, "", now); err == nil {
		p.Identity, err = pki.IdentityOf(chain[0])
	}
	if err == nil && p.Identity.Role == pki.RoleAcceptor {
		_, err = p.issuer.Verify(p.Cluster, chain, p.Identity.Name, now)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", c.CertificateFile, err)
	}
	return nil
}

// Issuer is the external issuer that the authority writes into profiles, or nil.
func (a *Authority) Issuer() *pki.Issuer { return a.issuer }

// SetIssuer has the profiles that are issued or renewed from now on trust an external issuer, or none.
func (a *Authority) SetIssuer(issuer *pki.Issuer) { a.issuer = issuer }

// WithPEM reads a profile, and returns a copy to be saved that has no key and names files instead.
func (a *Authority) WithPEM(path string, files PEMFiles) (*Profile, error) {
	if a.issuer == nil {
		return nil, errors.New("the cluster trusts no external issuer yet: run `keelwright trust-issuer` first")
	}
	if files.Certificate == "" || files.Key == "" || files.Bundle == "" {
		return nil, errors.New("the certificate, the key and the CA bundle each need the name of a file")
	}
	p, err := readAsWritten(path) // whoever has issued it, since the copy grants nothing
	if err != nil {
		return nil, err
	} else if p.Cluster != a.Cluster {
		return nil, fmt.Errorf("%s is a profile of another cluster", path)
	}
	if p.Server == nil {
		p.SetAcceptors(a.Acceptors)
	}
	p.ca, p.trust, p.issuer, p.files = a.ca.Cert, a.trust, a.issuer, files
	return p, nil
}

// HolderIDs returns what must be revoked to shut out a holder's external certificates: nothing if
// there is no external issuer, and for an acceptor one for each machine that it has been issued to.
func (a *Authority) HolderIDs(holder string) []pki.KeyID {
	for _, listed := range a.Acceptors {
		if acceptorHolder(listed.ID) == holder {
			return a.holderIDs(holder, listed.Generation)
		}
	}
	return a.holderIDs(holder)
}

// holderIDs covers the generations in the ledger, and those that it is given. A machine with an external
// certificate needs no new key when the CA is rotated, so it can outlast its line in the ledger.
func (a *Authority) holderIDs(holder string, generations ...uint64) []pki.KeyID {
	if a.issuer == nil {
		return nil
	}
	ids := []pki.KeyID{pki.HolderID(holder, 0)}
	if pki.IsAcceptor(holder) {
		ids = append(ids, pki.OtherMachines(holder))
	}
	for _, generation := range generations {
		ids = append(ids, pki.HolderID(holder, generation))
	}
	for _, issue := range a.Issued {
		if issue.Holder == holder {
			ids = append(ids, pki.HolderID(holder, issue.Generation))
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

func acceptorHolder(id uint16) string { return pki.RoleAcceptor.String() + "/" + pki.AcceptorName(id) }
