package credentials

import (
	"context"
	"fmt"

	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/pki"
)

// A Revocation says which credentials are to be shut out.
type Revocation struct {
	Names    []string // each is a holder, a key, or the file of a profile
	Replaced bool     // also all that have been replaced, provided that none is in use
	Force    bool     // even if one is, or may be
}

// Revoke shuts credentials out for good, and returns their keys.
func (o Operator) Revoke(ctx context.Context, r Revocation) (keys []pki.KeyID, p Publication, err error) {
	p, err = o.publish(ctx, func(a *config.Authority, l Ledger) (err error) {
		if r.Replaced {
			if keys, err = l.replacedKeys(r.Force); err != nil {
				return err
			}
		}
		for _, name := range r.Names {
			named, err := keysNamed(a, name)
			if err != nil {
				return err
			}
			keys = append(keys, named...)
		}
		return a.Revoke(keys...)
	})
	return keys, p, err
}

func keysNamed(a *config.Authority, name string) (keys []pki.KeyID, err error) {
	if key := pki.KeyID(name); key.Valid() {
		return []pki.KeyID{key}, nil
	}
	for _, issue := range a.Issued {
		if issue.Holder == name {
			keys = append(keys, issue.Key)
		}
	}
	if len(keys) > 0 {
		return keys, nil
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
