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

// A process keeps the revocations that it hears of in a file, so that after a restart it believes no revoked
// acceptor, even one that answers first. Each line has the cluster's name and a key. Lines are only appended,
// so any number of processes can share the file. It holds no CA, so whoever can write it can shut a key out,
// but cannot add a signer.

const (
	revokedSuffix = ".revoked"
	// StateDirVariable names a folder for that file, which is otherwise beside the profile.
	StateDirVariable = "KEELWRIGHT_STATE_DIR"
)

// revokedFiles returns the files that are read. The first is written.
func (p *Profile) revokedFiles() (paths []string) {
	if dir := os.Getenv(StateDirVariable); dir != "" {
		paths = append(paths, filepath.Join(dir, "keelwright"+revokedSuffix))
	}
	if p.path != "" {
		paths = append(paths, p.path+revokedSuffix)
	}
	return paths
}

// readRevoked returns the saved keys, in order. It skips a line that a crash has cut short.
func (p *Profile) readRevoked() (keys []pki.KeyID, _ error) {
	for _, path := range p.revokedFiles() {
		text, err := os.ReadFile(path)
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return nil, fmt.Errorf("reading the saved revocations: %w", err)
		}
		for line := range strings.Lines(string(text)) {
			if key, ours := strings.CutPrefix(strings.TrimSpace(line), p.Cluster+" "); ours && pki.KeyID(key).Valid() {
				keys = append(keys, pki.KeyID(key))
			}
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys), nil
}

var errNoFile = errors.New("its profile is in no file")

// RequireRevokedFile refuses a process that could not save a revocation. A cluster for tests needs none.
func (p *Profile) RequireRevokedFile() error {
	if p.IsTemporary() {
		return nil
	}
	err := errNoFile
	if paths := p.revokedFiles(); len(paths) > 0 {
		err = checkWritable(paths[0])
	}
	if err != nil {
		return fmt.Errorf("this process has nowhere to save revocations, and would believe a revoked acceptor after a restart: "+
			"set %s to a folder that it can write and that outlasts it: %w", StateDirVariable, err)
	}
	return nil
}

// checkWritable leaves no file behind.
func checkWritable(path string) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if errors.Is(err, os.ErrNotExist) {
		if f, err = os.CreateTemp(filepath.Dir(path), ".keelwright-"); err == nil {
			defer os.Remove(f.Name())
		}
	}
	if err != nil {
		return err
	}
	return f.Close()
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
	keys, paths := slices.DeleteFunc(slices.Clone(keys), p.trust.Revokes), p.revokedFiles()
	if len(keys) == 0 {
		return nil
	} else if len(paths) == 0 {
		return errNoFile
	}
	saved, err := p.readRevoked()
	if err != nil {
		return err
	}
	if keys = slices.DeleteFunc(keys, (&pki.Trust{Revoked: saved}).Revokes); len(keys) == 0 {
		return nil
	}
	lines := []byte("\n") // which ends a line that was cut short
	for _, key := range keys {
		lines = fmt.Appendln(lines, p.Cluster, key)
	}
	dir, err := os.Open(filepath.Dir(paths[0]))
	if err != nil {
		return err
	}
	defer dir.Close()
	f, err := os.OpenFile(paths[0], os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	_ = f.Chmod(0o644) // every user of the profile must be able to read it, whatever our umask; only its owner may do this
	_, err = f.Write(lines)
	return errors.Join(err, f.Sync(), f.Close(), dir.Sync())
}
