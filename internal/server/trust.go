package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/pki"
)

// A trustFile keeps the latest trust list in the data directory, so that a restart readmits nobody.
type trustFile struct {
	dir     *directory
	keyring *config.Keyring

	mu    sync.Mutex
	saved *pki.Trust
}

// maxRevokedBytes bounds what is read of the file of revocations. It has room for a hundred full lists.
const maxRevokedBytes = 16 << 20

// restore gives the keyring what was saved, if anything.
func (t *trustFile) restore() error {
	lines, revokedErr := t.read(revokedName, maxRevokedBytes)
	var revoked []pki.KeyID
	for key := range strings.FieldsSeq(string(lines)) {
		revoked = append(revoked, pki.KeyID(key))
	}
	t.keyring.RestoreRevoked(slices.DeleteFunc(revoked, func(key pki.KeyID) bool { return !key.Valid() }))
	signed, err := t.read(trustName, pki.MaxTrustBytes)
	if signed != nil && err == nil {
		err = t.keyring.Restore(signed)
	}
	return errors.Join(err, revokedErr)
}

// restoreOrWarn fails only for a later release's list. Going on would readmit the credentials that it revokes, and overwrite it.
func (t *trustFile) restoreOrWarn(logger *slog.Logger) error {
	if err := t.restore(); errors.Is(err, pki.ErrVersion) {
		return fmt.Errorf("%s: %w", t.dir.join(trustName), err)
	} else if err != nil {
		logger.Error("cannot read the trust list; using the profile's until a peer sends a later one", "err", err)
	}
	return nil
}

// read returns nil for a file that is missing.
func (t *trustFile) read(name string, limit int64) ([]byte, error) {
	f, err := t.dir.fs.Open(t.dir.join(name))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(io.LimitReader(f, limit))
}

// save returns the keyring's list once that is on disk.
func (t *trustFile) save() (*pki.Trust, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	trust, _ := t.keyring.Trust()
	if trust == t.saved || trust.Signed == nil {
		return trust, nil
	}
	// The list that ends a rotation drops revocations, and may have been signed before the latest.
	var lines []byte
	for _, key := range trust.Revoked {
		lines = fmt.Appendln(lines, key)
	}
	err := t.dir.replaceFile(revokedName, lines)
	if err == nil {
		err = t.dir.replaceFile(trustName, slices.Clone(trust.Signed))
	}
	if err != nil {
		return nil, fmt.Errorf("the trust list is in force, but cannot be saved: %w", err)
	}
	t.saved = trust
	return trust, nil
}

// follow saves each list that peers tell of, until ctx ends.
func (t *trustFile) follow(ctx context.Context) error {
	for {
		_, changed := t.keyring.Trust()
		var retry <-chan time.Time
		if _, err := t.save(); err != nil { // the log will have said that the disk has failed
			retry = time.After(diskRetryInterval)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-changed:
		case <-retry:
		}
	}
}

// revoked takes a [protocol.Identity]'s Key.
func (s *server) revoked(keyAndTerm string) bool {
	trust, _ := s.keyring.Trust()
	key, term := pki.SplitTerm(keyAndTerm)
	return trust.Revokes(key) || trust.Revokes(term)
}

// holderRevoked is like revoked, but leaves out a key that was revoked by itself, since its holder may have another.
func (s *server) holderRevoked(service, keyAndTerm string) bool {
	trust, _ := s.keyring.Trust()
	key, term := pki.SplitTerm(keyAndTerm)
	if term == "" { // as for an external certificate, whose key stands for its holder
		return trust.Revokes(key)
	}
	return trust.Revokes(term) || trust.RevokesFormer(term, pki.Identity{Role: pki.RoleService, Name: service}.Holder())
}

// Trust implements [admin.Source].
func (s *server) Trust(ctx context.Context) (admin.Trust, error) {
	trust, err := s.trust.save()
	if err != nil {
		return admin.Trust{}, err
	}
	byLink, err := inEachLink(ctx, s.state.Load(), func(l runningLink) []pki.Credential { return l.node.InUse() })
	inUse := append(slices.Concat(append(byLink, s.admins.InUse())...), s.keyring.Own())
	slices.SortFunc(inUse, func(a, b pki.Credential) int { return cmp.Compare(a.Key, b.Key) })
	return admin.Trust{Signed: trust.Signed, Version: trust.Version, InUse: slices.Compact(inUse)}, err
}
