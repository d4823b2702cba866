//go:build linux

package main

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"time"
)

// certificateLife is short, so that a process which misses a renewal is shut out during the run.
const certificateLife = 25 * time.Second

// An issuer stands for cert-manager or SPIRE, as docs/guides/external-certificates.md has them.
type issuer struct {
	root *x509.Certificate
	key  *ecdsa.PrivateKey
}

func newKey() *ecdsa.PrivateKey {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	must(err)
	return key
}

func newIssuer() issuer {
	key := newKey()
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "audit"}, IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
		NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(time.Hour),
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	must(err)
	root, err := x509.ParseCertificate(der)
	must(err)
	return issuer{root, key}
}

func writePEM(name, kind string, der []byte) {
	must(os.WriteFile(name, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}), 0o600))
}

// issue overwrites a holder's files in place. It calls torn while the key does not match the certificate.
func (i issuer) issue(stem string, id *url.URL, life time.Duration, torn func()) {
	key := newKey()
	certificate, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{
		URIs: []*url.URL{id}, NotBefore: time.Now().Add(-time.Minute), NotAfter: time.Now().Add(life),
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth},
	}, i.root, key.Public(), i.key)
	must(err)
	private, err := x509.MarshalPKCS8PrivateKey(key)
	must(err)
	writePEM(stem+".key", "PRIVATE KEY", private)
	torn()
	writePEM(stem+".crt", "CERTIFICATE", certificate)
}

// externalCertificates moves a running cluster to certificates in PEM files, and renews them until the first have
// long expired, also while an acceptor is dead. None of that is recorded as a fault, so it excuses no refusal and no wait.
func externalCertificates(r *rig) {
	const authority = "cluster/authority.toml"
	ca, bundle := newIssuer(), filepath.Join(r.dir, "ca.crt")
	writePEM(bundle, "CERTIFICATE", ca.root.Raw)
	r.mustRun("trust-issuer", "--trust-domain", "example.com", "--bundle", bundle, "--authority", authority)
	profiles := maps.Clone(r.profiles)
	for _, profile := range profiles {
		r.mustRun("rotate", "--authority", authority, profile)
	}
	r.sleep(3, 4)

	profiles["client"] = filepath.Join(r.dir, "cluster", "client.toml")
	for _, service := range r.services() {
		profiles[service] = filepath.Join(r.dir, serviceProfile(service))
	}
	ids := map[string]*url.URL{} // by the stem of their files' names
	for name, profile := range profiles {
		stem := filepath.Join(r.dir, name)
		out, err := r.run("pem-profile", profile, "--out", profile+".new", "--authority", authority,
			"--cert-file", stem+".crt", "--key-file", stem+".key", "--bundle-file", bundle)
		if err != nil {
			panic(abandon{err})
		}
		if ids[stem], err = url.Parse(string(regexp.MustCompile(`spiffe://\S*\w`).Find(out))); err != nil || ids[stem].Host == "" {
			panic(abandon{fmt.Errorf("pem-profile printed no URI: %s", out)})
		}
		ca.issue(stem, ids[stem], certificateLife, func() {})
		must(os.Rename(profile+".new", profile))
	}
	renew := func(life time.Duration) {
		for stem, id := range ids {
			ca.issue(stem, id, life, func() { r.sleep(0, 1) })
		}
	}
	for _, hurt := range []func(...string){func(...string) {}, r.kill, r.pause} {
		a := r.anyOf(r.acceptors)
		hurt(a)
		renew(certificateLife)
		r.sleep(6, 7)
		r.start(a)
		r.resume(a)
		r.sleep(1, 2)
	}
	renew(time.Hour)
	r.sleep(certificateLife.Seconds(), certificateLife.Seconds())
	blackout(r)
}
