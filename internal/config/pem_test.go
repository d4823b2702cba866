package config

import (
	"crypto/x509"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/dev/issuer"
	"github.com/keelwright/keelwright/internal/pki"
)

// An outside is a cluster that trusts an external issuer.
type outside struct {
	*testing.T
	*Authority
	ca     *issuer.CA
	prefix string // of its SPIFFE IDs
}

func newOutside(t *testing.T) outside {
	o := outside{T: t, Authority: must(NewAuthority([]string{"127.0.0.1:1"})), ca: issuer.New()}
	o.SetIssuer(must(pki.NewIssuer("example.com", o.ca.Root)))
	o.prefix = "spiffe://example.com/keelwright/" + o.Cluster + "/"
	return o
}

func (o outside) issue(holder string, adjust ...func(*x509.Certificate)) issuer.Files {
	return o.ca.Issue(o.prefix+holder, issuer.NewKey(), adjust...)
}

func (o outside) write(dir string, files issuer.Files) {
	if err := files.Write(dir); err != nil {
		o.Fatal(err)
	}
}

// profileWith returns the path of a profile that has no key, beside some files.
func (o outside) profileWith(files issuer.Files) string {
	dir := o.TempDir()
	o.write(dir, files)
	err := must(o.Client("template")).Save(dir + "/template.toml")
	if err = errors.Join(err, must(o.WithPEM(dir+"/template.toml", PEMFiles{"tls.crt", "tls.key", "ca.crt"})).Save(dir+"/profile.toml")); err != nil {
		o.Fatal(err)
	}
	return dir + "/profile.toml"
}

func verify(k *Keyring, files issuer.Files, serverName string) (pki.Credential, error) {
	chain := must(pki.ParseCertificates(files["tls.crt"]))
	return k.Verify(chain[0], serverName, chain[1:]...)
}

func TestASPIFFEIDCarriesAnIdentity(t *testing.T) {
	o := newOutside(t)
	for path, want := range map[string]pki.Identity{
		"service/yard":           {Role: pki.RoleService, Name: "yard", Services: []string{"yard"}},
		"service/port/yard":      {Role: pki.RoleService, Name: "port", Services: []string{"yard"}},
		"client/desk":            {Role: pki.RoleClient, Name: "desk"},
		"client/yard/yard":       {Role: pki.RoleClient, Name: "yard", Services: []string{"yard"}},
		"admin/on-call":          {Role: pki.RoleAdmin, Name: "on-call"},
		"acceptor/acceptor-17/9": {Role: pki.RoleAcceptor, Name: "acceptor-17", Acceptor: 17, Generation: 9},
	} {
		id, err := pki.IdentityOf(must(pki.ParseCertificates(o.issue(path)["tls.crt"]))[0])
		if err != nil || !reflect.DeepEqual(id, want) || id.SPIFFEID("example.com", o.Cluster) != o.prefix+path {
			t.Errorf("%s is read as %+v (%v), and written as %s", path, id, err, id.SPIFFEID("example.com", o.Cluster))
		}
	}
	several := must(pki.ParseCertificates(o.issue("service/port/yard/reefer")["tls.crt"]))[0]
	if _, err := pki.IdentityOf(several); !errors.Is(err, pki.ErrSeveralNames) {
		t.Errorf("a certificate for two services: %v", err)
	}
}

func TestWhatAnExternalIssuerCannotVouchFor(t *testing.T) {
	o := newOutside(t)
	k, key := NewKeyring(must(o.Client("judge")), time.Now), issuer.NewKey()
	if _, err := verify(k, o.issue("acceptor/acceptor-0"), "acceptor-0"); err != nil {
		t.Fatal(err)
	}
	named := func(c *x509.Certificate) { c.DNSNames = []string{"acceptor-0"} }
	deep := o.ca.Intermediate().Intermediate().Intermediate().Intermediate()
	for _, c := range []struct {
		files            issuer.Files
		serverName, want string
	}{
		{issuer.New().Issue(o.prefix+"client/desk", key), "", "does not lead to a CA in the bundle"},
		{deep.Issue(o.prefix+"client/desk", key), "", "4 at most"},
		{o.ca.Issue("spiffe://other.example/keelwright/"+o.Cluster+"/client/desk", key), "", "for the trust domain"},
		{o.ca.Issue("spiffe://example.com/keelwright/0000/client/desk", key), "", "for cluster"},
		{o.ca.Issue("spiffe://example.com/ns/default/sa/desk", key), "", "is not of the form"},
		{o.ca.Issue("keelwright://"+o.Cluster+"/admin/root", key), "", "unknown authority"},
		{o.issue("client/desk?services=yard"), "", "is not of the form"},
		{o.issue("client/desk/"), "", `service name ""`},
		{o.issue("root/desk"), "", "the role is not"},
		{o.issue("admin/root", func(c *x509.Certificate) { c.IsCA = true }), "", "it is a CA's"},
		{o.issue("admin/root", func(c *x509.Certificate) { c.URIs = slices.Repeat(c.URIs, 2) }), "", "not one of this cluster's"},
		{o.issue("admin/root", func(c *x509.Certificate) { c.NotAfter = time.Now().Add(-time.Second) }), "", "has expired"},
		{o.issue("client/acceptor-0", named), "acceptor-0", "not of acceptor-0"},
		{o.issue("acceptor/acceptor-1", named), "acceptor-0", "not of acceptor-0"},
	} {
		if _, err := verify(k, c.files, c.serverName); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("got %v, want an error that says %q", err, c.want)
		}
	}
	o.SetIssuer(nil)
	if _, err := verify(NewKeyring(must(o.Client("judge")), time.Now), o.issue("client/desk"), ""); !errors.Is(err, pki.ErrForeign) {
		t.Errorf("a profile with no issuer: %v", err)
	}
}

func TestReplacingAnAcceptorRevokesOnlyItsOldExternalCertificates(t *testing.T) {
	o := newOutside(t)
	for _, generation := range []uint64{0, 7} {
		o.Acceptors[0].Generation = generation
		must(o.Acceptor(0, ServerSettings{Dir: "data"}))
	}
	o.Acceptors[0].Generation = 8
	if err := o.RevokeAcceptor(0); err != nil {
		t.Fatal(err)
	}
	k := NewKeyring(must(o.Client("judge")), time.Now)
	for holder, want := range map[string]error{"acceptor/acceptor-0": pki.ErrRevoked, "acceptor/acceptor-0/7": pki.ErrRevoked, "acceptor/acceptor-0/8": nil} {
		if _, err := verify(k, o.issue(holder), ""); !errors.Is(err, want) {
			t.Errorf("%s: %v, want %v", holder, err, want)
		}
	}
}

func TestPEMFilesAreReloadedOnlyOnceTheyAgree(t *testing.T) {
	o := newOutside(t)
	path := o.profileWith(o.issue("service/yard"))
	if strings.Contains(string(must(os.ReadFile(path))), "PRIVATE KEY") {
		t.Error("the profile holds a key")
	}
	k := NewKeyring(must(Load(path)), time.Now)
	peer := must(verify(k, o.issue("acceptor/acceptor-0"), ""))
	change := func(files issuer.Files, wantRenewed bool, wantErr string) {
		t.Helper()
		before := k.Own()
		o.write(filepath.Dir(path), files)
		renewed, err := k.Reload()
		if renewed != wantRenewed || renewed == (k.Own() == before) || (err == nil) != (wantErr == "") || err != nil && !strings.Contains(err.Error(), wantErr) {
			t.Errorf("Reload = %v, %v; want %v, %q", renewed, err, wantRenewed, wantErr)
		}
		if renewed, err := k.Reload(); renewed || err != nil {
			t.Errorf("with no further change, Reload = %v, %v", renewed, err)
		}
	}
	next := o.issue("service/yard", func(c *x509.Certificate) { c.NotBefore = time.Now().Add(time.Minute) })
	change(issuer.Files{"tls.crt": next["tls.crt"][:len(next["tls.crt"])-40]}, false, "whole certificates")
	change(issuer.Files{"tls.crt": next["tls.crt"]}, false, "does not match")
	change(issuer.Files{"tls.key": next["tls.key"]}, true, "")
	change(o.issue("admin/root"), false, "takes a restart")
	change(o.issue("service/yard", func(c *x509.Certificate) { c.NotAfter = time.Now().Add(-time.Second) }), false, "has expired")
	change(o.issue("service/yard"), true, "")
	change(issuer.Files{"ca.crt": nil}, false, "the CA bundle")
	if err := k.Recheck(peer); err != nil {
		t.Error(err)
	}
	o.ca = issuer.New()
	change(o.issue("service/yard"), true, "")
	if err := k.Recheck(peer); !errors.Is(err, pki.ErrForeign) {
		t.Errorf("a session whose root has left the bundle: %v", err)
	}
}

// Nothing checks a root against the list, so its revocation would seem to work and shut nobody out.
func TestTheRootOfAnExternalIssuerCannotBeRevoked(t *testing.T) {
	o := newOutside(t)
	if err := o.Revoke(pki.KeyOf(o.Issuer().Roots[0])); err == nil || !strings.Contains(err.Error(), "bundle") {
		t.Errorf("got %v, want to be told to change the bundle", err)
	}
}

// An issuer's policy may well allow any URI under the acceptor's name, since replace lengthens it.
func TestARevokedAcceptorCannotInventAGeneration(t *testing.T) {
	o := newOutside(t)
	const holder = "acceptor/acceptor-0"
	want := func(when string, admitted string) {
		k := NewKeyring(must(o.Client("judge")), time.Now)
		for _, generation := range []string{"", "/1", "/8", "/9"} {
			if _, err := verify(k, o.issue(holder+generation), ""); errors.Is(err, pki.ErrRevoked) == (generation == admitted) {
				t.Errorf("%s, %s%s: %v", when, holder, generation, err)
			}
		}
	}
	if err := o.Revoke(o.HolderIDs(holder)...); err != nil {
		t.Fatal(err)
	}
	want("after revoke", "none")
	o.Acceptors[0].Generation = 8
	if err := o.RevokeAcceptor(0); err != nil {
		t.Fatal(err)
	}
	want("after replace", "/8")
	o.Acceptors[0].Generation = 9
	if err := errors.Join(o.Revoke(pki.HolderID(holder, 8)), o.Admit(0)); err != nil {
		t.Fatal(err)
	}
	want("after a replacement that an earlier release began", "/9")
}

func TestACopyWithNoKeyCanBeMadeAgainAfterARotation(t *testing.T) {
	o := newOutside(t)
	original, files := saved(t, must(o.Acceptor(0, ServerSettings{Dir: "data"}))), PEMFiles{"tls.crt", "tls.key", "ca.crt"}
	earlier := o.profileWith(o.issue("client/desk"))
	if err := errors.Join(o.BeginRotation(must(pki.GenerateCA())), o.FinishRotation()); err != nil {
		t.Fatal(err)
	}
	for _, path := range []string{original, earlier} {
		if p, err := o.WithPEM(path, files); err != nil || p.trust != o.Trust() || strings.Contains(textOf(t, p), "PRIVATE KEY") {
			t.Errorf("the copy of %s has a key, or lacks the latest list: %v", path, err)
		}
	}
	if _, err := o.WithPEM(saved(t, must(newAuthority().Client("stranger"))), files); err == nil {
		t.Error("another cluster's profile was copied")
	}
}
