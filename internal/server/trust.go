package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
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

// restore gives the keyring the list that was saved, if there is one.
func (t *trustFile) restore() error {
	f, err := t.dir.fs.Open(t.dir.join(trustName))
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer f.Close()
	signed, err := io.ReadAll(io.LimitReader(f, pki.MaxTrustBytes))
	if err != nil {
		return err
	}
	return t.keyring.Restore(signed)
}

// save returns the keyring's list once that is on disk.
func (t *trustFile) save() (*pki.Trust, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	trust, _ := t.keyring.Trust()
	if trust == t.saved || trust.Signed == nil {
		return trust, nil
	}
	if err := t.dir.replaceFile(trustName, slices.Clone(trust.Signed)); err != nil {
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

// Trust implements [admin.Source].
func (s *server) Trust(ctx context.Context) (admin.Trust, error) {
	trust, err := s.trust.save()
	if err != nil {
		return admin.Trust{}, err
	}
	inUse, err := inTurn(ctx, s.state.Load(), func(_ time.Duration, b *Incarnation) []pki.Credential { return b.InUse() })
	inUse = append(inUse, s.keyring.Own())
	slices.SortFunc(inUse, func(a, b pki.Credential) int { return cmp.Compare(a.Key, b.Key) })
	return admin.Trust{Signed: trust.Signed, Version: trust.Version, InUse: slices.Compact(inUse)}, err
}
