package config

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/pki"
)

func TestARevocationOutlastsARestart(t *testing.T) {
	for name, revoke := range map[string]func(*Authority, *Keyring) error{
		"of a key": func(a *Authority, _ *Keyring) error { return a.RevokeAcceptor(0) },
		"of a CA": func(a *Authority, k *Keyring) error {
			return errors.Join(a.BeginRotation(must(pki.GenerateCA())), k.Offer(a.Trust().Signed), a.FinishRotation())
		},
	} {
		t.Run(name, func(t *testing.T) {
			authority, path := must(NewAuthority([]string{"acceptor.example:7400"})), filepath.Join(t.TempDir(), "yard.toml")
			acceptor := must(authority.Acceptor(0, ServerSettings{Dir: "unused"})).TLS().Certificates[0].Leaf
			cutShort := []byte(authority.Cluster + " 12ab")
			if err := errors.Join(must(authority.Service("yard")).Save(path), os.WriteFile(path+".revoked", cutShort, 0o600)); err != nil {
				t.Fatal(err)
			}
			start := func() *Keyring { return NewKeyring(must(Load(path)), time.Now) }
			first := start()
			must(first.Verify(acceptor, ""))
			if err := errors.Join(revoke(authority, first), first.Offer(authority.Trust().Signed), first.SaveRevoked()); err != nil {
				t.Fatal(err)
			}
			if _, err := start().Verify(acceptor, ""); !errors.Is(err, pki.ErrRevoked) {
				t.Errorf("after a restart, the acceptor's certificate gives %v", err)
			}
		})
	}
}
