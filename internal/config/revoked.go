package config

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/keelwright/keelwright/internal/pki"
)

// A process keeps the revocations that it hears of in a file beside its profile, so that after a restart it
// believes no revoked acceptor, even one that answers first. Each line has the cluster's name and a key. Lines
// are only appended, so any number of processes can share the file. It holds no CA, so whoever can write it
// can shut a key out, but cannot add a signer.

const revokedSuffix = ".revoked"

// readRevoked returns the keys in the file beside the profile. It skips a line that a crash has cut short.
func (p *Profile) readRevoked() (*pki.Trust, error) {
	text, err := os.ReadFile(p.path + revokedSuffix)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("reading the revocations beside the profile: %w", err)
	}
	saved := new(pki.Trust)
	for line := range strings.Lines(string(text)) {
		if key, ours := strings.CutPrefix(strings.TrimSpace(line), p.Cluster+" "); ours && pki.KeyID(key).Valid() {
			saved.Revoked = append(saved.Revoked, pki.KeyID(key))
		}
	}
	slices.Sort(saved.Revoked)
	return saved, nil
}

// SaveRevoked saves the revocations that the profile lacks. After an error they hold only until the process ends.
func (k *Keyring) SaveRevoked() error {
	k.saving.Lock()
	defer k.saving.Unlock()
	trust, _ := k.Trust()
	if err := k.latest().addRevoked(trust.Revoked); err != nil {
		return fmt.Errorf("a restart would forget a revocation, so give this process an up-to-date profile: %w", err)
	}
	return nil
}

func (p *Profile) addRevoked(keys []pki.KeyID) error {
	if keys = slices.DeleteFunc(slices.Clone(keys), p.trust.Revokes); len(keys) == 0 {
		return nil
	} else if p.path == "" {
		return errors.New("its profile is in no file")
	}
	saved, err := p.readRevoked()
	if err != nil {
		return err
	}
	if keys = slices.DeleteFunc(keys, saved.Revokes); len(keys) == 0 {
		return nil
	}
	lines := []byte("\n") // which ends a line that was cut short
	for _, key := range keys {
		lines = fmt.Appendln(lines, p.Cluster, key)
	}
	dir, err := os.Open(filepath.Dir(p.path))
	if err != nil {
		return err
	}
	defer dir.Close()
	f, err := os.OpenFile(p.path+revokedSuffix, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	_ = f.Chmod(0o644) // every user of the profile must be able to read it, whatever our umask; only its owner may do this
	_, err = f.Write(lines)
	return errors.Join(err, f.Sync(), f.Close(), dir.Sync())
}
