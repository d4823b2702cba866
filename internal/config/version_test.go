package config

import (
	"bytes"
	"encoding/asn1"
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/pki"
)

func TestFilesCarryAVersion(t *testing.T) {
	a := newAuthority()
	for _, c := range []struct {
		name, path string
		load       func(string) error
		unknown    string // the next version
	}{
		{"a profile", saved(t, must(a.Client("web"))), func(path string) error { _, err := Load(path); return err }, "2"},
		{"an authority", saved(t, a), func(path string) error { _, err := LoadAuthority(path); return err }, "3"},
	} {
		head, rest, ok := strings.Cut(string(must(os.ReadFile(c.path))), "\nversion = 1\n")
		if !ok {
			t.Fatalf("%s is written without its version", c.name)
		}
		loadWith := func(lines string) error {
			if err := os.WriteFile(c.path, []byte(head+"\n"+lines+"\n"+rest), 0o600); err != nil {
				t.Fatal(err)
			}
			return c.load(c.path)
		}
		if err := loadWith(""); err != nil {
			t.Errorf("%s with no version: %v", c.name, err)
		}
		for _, lines := range []string{"version = 0", "version = " + c.unknown, "novelty = true\nversion = " + c.unknown} {
			if err := loadWith(lines); !errors.Is(err, pki.ErrVersion) || !strings.Contains(err.Error(), "run the release that wrote it") {
				t.Errorf("%s with %q: %v", c.name, lines, err)
			}
		}
		if err := loadWith("version = 'two'"); err == nil {
			t.Errorf("%s whose version is no number was loaded", c.name)
		}
	}
}

func TestATrustListOfAnotherVersionIsRefused(t *testing.T) {
	a := newAuthority()
	keyring := NewKeyring(must(a.Client("web")), time.Now)
	if err := errors.Join(a.Revoke(must(a.Client("lost")).Credential().Key), keyring.Offer(a.Trust().Signed)); err != nil {
		t.Fatal(err)
	}
	later := must(asn1.Marshal(struct {
		Version int
		Novelty string
	}{2, "anything"}))
	for name, take := range map[string]func([]byte) error{"Offer": keyring.Offer, "Restore": keyring.Restore, "Learn": a.Learn} {
		if err := take(later); !errors.Is(err, pki.ErrVersion) {
			t.Errorf("%s: %v", name, err)
		}
	}
	if held, _ := keyring.Trust(); !bytes.Equal(held.Signed, a.Trust().Signed) {
		t.Error("the keyring has given up its list")
	}
}
