package credentials

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"

	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/ops/provision"
	"github.com/keelwright/keelwright/internal/pki"
)

// A Revocation says which credentials are to be shut out.
type Revocation struct {
	Names    []string // each is a holder, a key, or the file of a profile or of a certificate
	Replaced bool     // also all that have been replaced, provided that none is in use
	Force    bool     // even if one is, or may be; and also a holder that is neither listed nor connected
}

// Revoke shuts credentials out for good, and returns their keys. It is the operator's step after a spare has taken a dead
// machine's seat, so it also lists such spares in the folder's profiles.
func (o Operator) Revoke(ctx context.Context, r Revocation) (keys []pki.KeyID, p Publication, err error) {
	p, err = o.publish(ctx, func(a *config.Authority, l Ledger) (err error) {
		if r.Replaced {
			if keys, err = l.replacedKeys(r.Force); err != nil {
				return err
			}
		}
		var terms []pki.KeyID
		for _, name := range r.Names {
			named, err := l.keysNamed(a, name, r.Force)
			if err != nil {
				return err
			}
			if keys = append(keys, named...); l.isHolder(name, r.Force) {
				terms = append(terms, a.CurrentTerms(name)...)
			}
		}
		return a.Revoke(slices.Concat(terms, keys)...)
	})
	if err == nil {
		err = provision.NoteSeats(ctx, o.Authority, p.layout)
	}
	return keys, p, err
}

// isHolder takes only a listed name without force, since a mistyped one would otherwise seem to work.
func (l Ledger) isHolder(name string, force bool) bool {
	if slices.ContainsFunc(l.Entries, func(e Entry) bool { return e.Holder == name }) {
		return true
	}
	_, notAFile := os.Stat(name)
	return force && notAFile != nil && pki.CheckHolder(name) == nil
}

func (l Ledger) keysNamed(a *config.Authority, name string, force bool) (keys []pki.KeyID, err error) {
	if key := pki.KeyID(name); key.Valid() {
		return []pki.KeyID{key}, nil
	}
	for _, e := range l.Entries {
		if e.Holder == name {
			keys = append(keys, cmp.Or(e.HolderID, e.Key))
		}
	}
	if l.isHolder(name, force) {
		return slices.Compact(slices.Sorted(slices.Values(append(keys, a.HolderIDs(name)...)))), nil
	}
	text, err := os.ReadFile(name)
	if err != nil && a.Issuer() != nil && pki.CheckHolder(name) == nil {
		return nil, fmt.Errorf("no credential of %s is listed or in use: if the external issuer may have signed one, check the name and use --force", name)
	}
	if chain, err := pki.ParseCertificates(text); err == nil {
		if _, err := pki.IdentityOf(chain[0]); err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		return []pki.KeyID{pki.KeyOf(chain[0])}, nil
	}
	p, err := config.Load(name)
	if err != nil {
		return nil, fmt.Errorf("%q is not a holder or a key that `keelwright credentials` lists, nor a profile (%w)", name, err)
	}
	if p.Cluster != a.Cluster {
		return nil, fmt.Errorf("%s is a profile of another cluster", name)
	}
	return []pki.KeyID{p.Credential().Key}, nil
}

func (l Ledger) replacedKeys(force bool) (keys []pki.KeyID, err error) {
	if err := l.checkAnswered(); err != nil && !force {
		return nil, err
	}
	for _, e := range l.Entries {
		if !e.replaced || e.State == Revoked {
			continue
		}
		if e.InUse && !force {
			return nil, fmt.Errorf("%s still uses its old key %s: give it its new profile, or use --force", e.Holder, e.Key)
		}
		keys = append(keys, e.Key)
	}
	return keys, nil
}
