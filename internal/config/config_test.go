package config

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/pki"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newAuthority() *Authority {
	return must(NewAuthority([]string{"a.example:7400", "10.0.0.2:7400", "[::1]:7400"}))
}

func saved(t testing.TB, file interface{ Save(string) error }) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "file.toml")
	if err := file.Save(path); err != nil {
		t.Fatal(err)
	}
	return path
}

func textOf(t testing.TB, p *Profile) string { return string(must(os.ReadFile(saved(t, p)))) }

func longNames(n int) (names []string) {
	for i := range n {
		names = append(names, fmt.Sprintf("%0*d", pki.MaxNameBytes, i))
	}
	return names
}

func TestProfilesSurviveSaveAndLoad(t *testing.T) {
	a := must(LoadAuthority(saved(t, newAuthority())))
	settings := ServerSettings{Listen: ":7400", Dir: "/data", Retention: time.Minute, VoteDeadline: time.Second, Services: []string{"yard"}}
	for _, p := range []*Profile{
		must(a.Acceptor(2, settings)),
		must(a.Service("yard", "..", "Cold_store-2.eu")),
		must(a.Client("web")),
		must(a.Client("quotes", "vessel")),
		must(a.Admin("on-call")),
	} {
		got := must(Load(saved(t, p)))
		if got.path = ""; !reflect.DeepEqual(got, p) {
			t.Errorf("loaded %+v, want %+v", got, p)
		}
	}
}

func TestDefaultsAndRelativeDir(t *testing.T) {
	text := textOf(t, must(newAuthority().Acceptor(1, ServerSettings{Dir: "x"})))
	head, rest, _ := strings.Cut(text, "[server]")
	_, credential, _ := strings.Cut(rest, "[credential]")
	dir := t.TempDir()
	t.Chdir(filepath.Dir(dir))
	path := filepath.Join(filepath.Base(dir), "acceptor.toml")
	if err := os.WriteFile(path, []byte(head+"[server]\ndir = 'data'\n[credential]"+credential), 0o600); err != nil {
		t.Fatal(err)
	}
	want := ServerSettings{Listen: "10.0.0.2:7400", Dir: filepath.Join(dir, "data"), Retention: time.Hour, VoteDeadline: 3 * time.Second}
	if got := *must(Load(path)).Server; !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestKeysArePrivateAndNeverOverwritten(t *testing.T) {
	a := newAuthority()
	for _, file := range []interface{ Save(string) error }{a, must(a.Admin("admin"))} {
		path := saved(t, file)
		if mode := must(os.Stat(path)).Mode().Perm(); mode != 0o600 {
			t.Errorf("%T has mode %o", file, mode)
		}
		if err := file.Save(path); !errors.Is(err, os.ErrExist) {
			t.Errorf("saving %T again: %v", file, err)
		}
	}
}

func TestBadProfiles(t *testing.T) {
	a := newAuthority()
	p := must(a.Acceptor(2, ServerSettings{Dir: "data", Services: []string{"yard"}}))
	good, foreign, client := textOf(t, p), must(newAuthority().Acceptor(2, *p.Server)), must(a.Client("web"))
	edit := func(oldNew ...string) string { return strings.NewReplacer(oldNew...).Replace(good) }
	key := must(keyPEM(p.credential.PrivateKey))
	withCredentialOf := func(q *Profile) string {
		return edit(certificatePEM(p.credential.Leaf), certificatePEM(q.credential.Leaf), key, must(keyPEM(q.credential.PrivateKey)))
	}
	second, third := "[[acceptors]]\nid = 1\naddress = '10.0.0.2:7400'", "[[acceptors]]\nid = 2\naddress = '[::1]:7400'"
	for want, text := range map[string]string{
		"credential.ca is missing":        "",
		"line 1":                          "= nonsense\n" + good,
		`unknown key "server.retension"`:  edit("retention =", "retension ="),
		"odd number":                      edit("group_size = 3", "group_size = 2"),
		"group_size is missing":           edit("group_size = 3", ""),
		"must list all 3":                 edit(second, ""),
		"acceptor 2 is not among":         edit(second, "", third, ""),
		"in order of id":                  edit("id = 1", "id = 2"),
		"two acceptors have the address":  edit("a.example", "10.0.0.2"),
		"is not host:port":                edit("a.example:7400", "a.example"),
		"needs a port":                    edit("a.example:7400", "a.example:0"),
		"names no host":                   edit("a.example", "0.0.0.0"),
		"promise P4":                      edit("'3s'", "'5s'"),
		"vote deadline must be positive":  edit("'3s'", "'0s'"),
		"retention must be positive":      edit("'1h0m0s'", "'-1h'"),
		"is not a duration":               edit("'3s'", "'3'"),
		"server.dir":                      edit("'data'", "''"),
		`service name "the yard"`:         edit("'yard'", "'the yard'"),
		"it is for cluster":               edit(p.Cluster, foreign.Cluster),
		"does not match":                  edit(key, must(keyPEM(client.credential.PrivateKey))),
		"not issued by this cluster's CA": withCredentialOf(foreign),
		"[server] is for acceptors":       withCredentialOf(client),
	} {
		if _, err := Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got error %v, want one that says %q", err, want)
		}
	}
}

func TestBadCredentialsAreNotIssued(t *testing.T) {
	a := newAuthority()
	for _, services := range [][]string{nil, {""}, {"a,b"}, {"a/b"}, {"é"}, {"a", "a"}, {strings.Repeat("x", 65)}, longNames(pki.MaxServices + 1)} {
		if _, err := a.Service(services...); err == nil {
			t.Errorf("issued a credential for %.60v", services)
		}
	}
}

func TestWhoCanShakeHands(t *testing.T) {
	a := newAuthority()
	acceptor, client := must(a.Acceptor(1, ServerSettings{Dir: "data"})), must(a.Client("web"))
	stranger := must(newAuthority().Client("web"))
	stranger.trust = a.trust // it trusts the cluster, which must not trust it
	for _, c := range []struct {
		name             string
		dialer, listener *Profile
		dialed           uint16
		year             int
		ok               bool
	}{
		{"a client", client, acceptor, 1, 2030, true},
		{"the largest certificate", must(a.Service(longNames(pki.MaxServices)...)), acceptor, 1, 2030, true},
		{"a clock that was reset", client, acceptor, 1, 1971, true},
		{"a clock far ahead", client, acceptor, 1, 9000, true},
		{"another cluster's client", stranger, acceptor, 1, 2030, false},
		{"the wrong acceptor", client, acceptor, 0, 2030, false},
		{"a service named as an acceptor", client, must(a.Service(pki.AcceptorName(1))), 1, 2030, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			dial, listen := c.dialer.TLS(), c.listener.TLS()
			dial.ServerName = pki.AcceptorName(c.dialed)
			dial.Time = func() time.Time { return time.Date(c.year, 1, 1, 0, 0, 0, 0, time.UTC) }
			listen.Time = dial.Time
			ln := must(net.Listen("tcp", "127.0.0.1:0"))
			defer ln.Close()
			near := tls.Client(must(net.Dial("tcp", ln.Addr().String())), dial)
			defer near.Close()
			far := tls.Server(must(ln.Accept()), listen)
			defer far.Close()
			dialed := make(chan error)
			go func() { dialed <- near.Handshake() }()
			if err := errors.Join(far.Handshake(), <-dialed); (err == nil) != c.ok {
				t.Fatalf("handshake: %v", err)
			}
			if c.ok && !reflect.DeepEqual(must(pki.IdentityOf(far.ConnectionState().PeerCertificates[0])), c.dialer.Identity) {
				t.Error("the listener saw another identity")
			}
		})
	}
}

// Whatever is accepted can be saved, and then means the same.
func FuzzProfile(f *testing.F) {
	a := newAuthority()
	f.Add(textOf(f, must(a.Acceptor(0, ServerSettings{Dir: "data", Services: []string{"yard"}}))))
	f.Add(textOf(f, must(a.Service("yard", "vessel"))))
	f.Fuzz(func(t *testing.T, text string) {
		p, err := Parse([]byte(text))
		if err != nil {
			return
		}
		first := textOf(t, p)
		if second := textOf(t, must(Parse([]byte(first)))); second != first {
			t.Errorf("saved as\n%s\nand then as\n%s", first, second)
		}
	})
}

func TestServicesThatAnIDCouldNotTellApartAreNotIssued(t *testing.T) {
	const name, twin = "plumless", "buckeroo" // they have the same CRC-32
	a := newAuthority()
	if _, err := a.Service(name, twin); err == nil {
		t.Error("one credential was issued for both")
	}
	must(a.Service("yard", name))
	a = must(LoadAuthority(saved(t, a)))
	must(a.Service(name))
	if _, err := a.Service(twin); err == nil || !strings.Contains(err.Error(), name) {
		t.Errorf("the second was issued, or its error does not name the first: %v", err)
	}
}
