package config

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/pki"
)

var oneAddress = []string{"10.0.0.1:7400"}

// companyCA makes a CA as other tools do. It is a root if parent is nil.
func companyCA(name string, parent *pki.CA, key crypto.Signer, adjust ...func(*x509.Certificate)) *pki.CA {
	if key == nil {
		key = must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	}
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: name}, NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(48 * time.Hour),
		IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
	}
	for _, f := range adjust {
		f(template)
	}
	if parent == nil {
		parent = &pki.CA{Cert: template, Signer: key}
	}
	return &pki.CA{Cert: must(x509.ParseCertificate(must(x509.CreateCertificate(rand.Reader, template, parent.Cert, key.Public(), parent.Signer)))), Signer: key}
}

func importChain(chain ...*pki.CA) (*pki.CA, error) {
	var text string
	for _, ca := range chain {
		text += certificatePEM(ca.Cert)
	}
	return pki.ImportCA([]byte(text), []byte(must(keyPEM(chain[0].Signer))))
}

func TestAnIntermediateOfTheUsersOwn(t *testing.T) {
	root := companyCA("root", nil, nil)
	for name, key := range map[string]crypto.Signer{"ECDSA": nil, "RSA": must(rsa.GenerateKey(rand.Reader, 2048))} {
		t.Run(name, func(t *testing.T) {
			ca := must(importChain(companyCA("ours", root, key), root))
			a := must(LoadAuthority(saved(t, must(NewAuthorityWith(ca, oneAddress)))))
			now := time.Now()
			keyring := NewKeyring(must(Load(saved(t, must(a.Acceptor(0, ServerSettings{Dir: "data"}))))), func() time.Time { return now })
			expect := func(who string, cert *x509.Certificate, want error) {
				t.Helper()
				if _, err := keyring.Verify(cert, ""); !errors.Is(err, want) {
					t.Errorf("%s: got %v, want %v", who, err, want)
				}
			}
			admin := pki.Identity{Role: pki.RoleAdmin, Name: "intruder"}
			for who, issuer := range map[string]*pki.CA{"the root's": root, "a sibling's": companyCA("theirs", root, nil), "a child's": companyCA("child", ca, nil)} {
				expect(who, must(issuer.Issue(a.Cluster, admin, 0)).Leaf, pki.ErrForeign)
			}
			expect("that of another cluster with this CA", must(must(NewAuthorityWith(ca, oneAddress)).Admin("admin")).credential.Leaf, pki.ErrForeign)

			lasting, lost := must(a.Client("web")), must(a.Client("lost"))
			a.ValidFor = time.Hour
			brief := must(a.Client("brief"))
			if err := errors.Join(a.Revoke(lost.Credential().Key), keyring.Offer(a.Trust().Signed)); err != nil {
				t.Fatal(err)
			}
			expect("a revoked one", lost.credential.Leaf, pki.ErrRevoked)
			expect("a brief one", brief.credential.Leaf, nil)
			now = now.Add(2 * time.Hour)
			expect("a brief one, later", brief.credential.Leaf, pki.ErrExpired)
			expect("a lasting one", lasting.credential.Leaf, nil)
			now = now.Add(48 * time.Hour)
			expect("one whose CA has expired", lasting.credential.Leaf, pki.ErrExpired)
			if got := keyring.Rejections(); got != (Rejections{Foreign: 4, Expired: 2, Revoked: 1}) {
				t.Errorf("counted %+v", got)
			}
		})
	}
}

func TestACAThatCannotServeIsNotImported(t *testing.T) {
	root := companyCA("root", nil, nil)
	under := func(adjust func(*x509.Certificate)) []*pki.CA {
		return []*pki.CA{companyCA("ours", root, nil, adjust), root}
	}
	for want, chain := range map[string][]*pki.CA{
		"not a CA's":        under(func(c *x509.Certificate) { c.IsCA = false }),
		"expired":           under(func(c *x509.Certificate) { c.NotAfter = time.Now().Add(-time.Minute) }),
		"not permitted":     under(func(c *x509.Certificate) { c.PermittedDNSDomains = []string{"example.com"} }),
		"usage":             under(func(c *x509.Certificate) { c.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth} }),
		"unknown authority": {companyCA("ours", root, nil), companyCA("unrelated", nil, nil)},
		"match its key":     {{Cert: root.Cert, Signer: companyCA("ours", root, nil).Signer}},
	} {
		if _, err := importChain(chain...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error that says %q", err, want)
		}
	}
}

func TestOnlyTheCACanChangeTheTrustList(t *testing.T) {
	a := newAuthority()
	keyring, old := NewKeyring(must(a.Client("web")), time.Now), a.ca
	holds := func(want *pki.Trust, offered []byte, refused bool) {
		t.Helper()
		err := keyring.Offer(offered)
		if got, _ := keyring.Trust(); (err != nil) != refused || !bytes.Equal(got.Signed, want.Signed) {
			t.Fatalf("it holds version %d and not %d, after saying %v", got.Version, want.Version, err)
		}
	}
	founding := a.Trust()
	first := must(founding.Next(founding.CAs, []pki.KeyID{must(a.Client("lost")).Credential().Key}, old.Signer))
	for i := range first.Signed {
		forged := bytes.Clone(first.Signed)
		forged[i] ^= 1
		_ = keyring.Offer(forged) // some claim to be old, and are merely ignored
		holds(founding, first.Signed[:i], true)
	}
	stranger := must(pki.GenerateCA())
	holds(founding, must(founding.Next([]*x509.Certificate{stranger.Cert, old.Cert}, nil, stranger.Signer)).Signed, true)
	holds(founding, must(pki.InitialTrust("another", old.Cert).Next(founding.CAs, nil, old.Signer)).Signed, true)
	holds(first, first.Signed, false)

	if err := errors.Join(a.Learn(first.Signed), a.BeginRotation(must(pki.GenerateCA()))); err != nil {
		t.Fatal(err)
	}
	holds(a.Trust(), a.Trust().Signed, false)
	if err := a.FinishRotation(); err != nil {
		t.Fatal(err)
	}
	holds(a.Trust(), a.Trust().Signed, false)
	holds(a.Trust(), first.Signed, false) // a replay
	holds(a.Trust(), must(a.Trust().Next(founding.CAs, nil, old.Signer)).Signed, true)
}

func TestTwoCopiesOfAnAuthorityUndoNoRevocation(t *testing.T) {
	a := newAuthority()
	keys := []pki.KeyID{must(a.Client("one")).Credential().Key, must(a.Client("two")).Credential().Key}
	path := saved(t, a)
	for _, order := range [][2]int{{0, 1}, {1, 0}} {
		ours, theirs := must(LoadAuthority(path)), must(LoadAuthority(path))
		if err := errors.Join(ours.Revoke(keys[order[0]]), theirs.Revoke(keys[order[1]]), ours.Learn(theirs.Trust().Signed)); err != nil {
			t.Fatal(err)
		}
		if got := ours.Trust(); len(got.Revoked) != 2 || !got.Newer(theirs.Trust()) {
			t.Errorf("version %d revokes %v", got.Version, got.Revoked)
		}
	}
}

func TestAProfileThatTheCADidNotSignIsNotRenewed(t *testing.T) {
	a, forger := newAuthority(), newAuthority()
	forger.Cluster = a.Cluster
	if _, _, err := a.Renew(saved(t, must(forger.Admin("intruder")))); err == nil {
		t.Error("renewed")
	}
}

func TestReloadKeepsTheCredentialUnlessTheNewOneFits(t *testing.T) {
	a := newAuthority()
	path := saved(t, must(a.Service("yard")))
	keyring := NewKeyring(must(Load(path)), time.Now)
	next := textOf(t, must(a.Service("yard")))
	for _, c := range []struct {
		name, text string
		taken      bool
	}{
		{"half written", next[:len(next)/2], false},
		{"another service's", textOf(t, must(a.Service("vessel"))), false},
		{"another cluster's", textOf(t, must(newAuthority().Service("yard"))), false},
		{"whole", next, true},
	} {
		before := keyring.Own()
		if err := os.WriteFile(path, []byte(c.text), 0o600); err != nil {
			t.Fatal(err)
		}
		if renewed, err := keyring.Reload(); renewed != c.taken || (err == nil) != c.taken || (keyring.Own() != before) != c.taken {
			t.Errorf("%s: renewed is %v, with error %v", c.name, renewed, err)
		}
	}
}
