package provision

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/internal/protocol"
)

// Edit is [Folder.Update] for an authority at any path, when the acceptors stay as they are.
func Edit(ctx context.Context, authority string, change func(*config.Authority) error) error {
	return Folder(filepath.Dir(authority)).update(ctx, authority, protocol.Layout{}, change)
}

// editLasting is [Edit], with credentials that last for validFor, unless that is 0.
func editLasting(ctx context.Context, authority string, validFor time.Duration, change func(*config.Authority) error) error {
	return Edit(ctx, authority, func(a *config.Authority) error {
		usual := a.ValidFor
		a.ValidFor = cmp.Or(validFor, usual)
		err := change(a)
		a.ValidFor = usual
		return err
	})
}

// An Order asks for a further profile.
type Order struct {
	Role     string        // service, client or admin
	Names    []string      // a service's names; or a client's, and then those that it may address; or an admin's
	Path     string        // by default in services/, clients/ or admins/ beside the authority
	ValidFor time.Duration // by default as the authority says
}

// Issue writes a new profile, enters it in the authority's ledger, and returns it with its path.
// If the file exists, the error is [fs.ErrExist] and nothing has changed.
func Issue(ctx context.Context, authority string, o Order) (p *config.Profile, path string, err error) {
	err = editLasting(ctx, authority, o.ValidFor, func(a *config.Authority) (err error) {
		if p, err = o.issue(a); err != nil {
			return err
		}
		path = cmp.Or(o.Path, Folder(filepath.Dir(authority)).issued(p.Identity.Role, p.Identity.Name))
		return p.Save(path)
	})
	return p, path, err
}

func (o Order) issue(a *config.Authority) (*config.Profile, error) {
	switch {
	case len(o.Names) == 0:
		return nil, errors.New("a credential needs a name")
	case o.Role == "service":
		return a.Service(o.Names...)
	case o.Role == "client":
		return a.Client(o.Names[0], o.Names[1:]...)
	case o.Role == "admin" && len(o.Names) == 1:
		return a.Admin(o.Names[0])
	case o.Role == "admin":
		return nil, errors.New("an admin's credential takes one name")
	}
	return nil, fmt.Errorf("cannot issue for %q: the roles are service, client and admin", o.Role)
}

// A Rotation is a profile that has been given a new credential.
type Rotation struct {
	Profile string         `json:"profile"`
	Old     pki.Credential `json:"old"`
	New     pki.Credential `json:"new"`
}

// Rotate gives each profile a new credential, in place. validFor, unless it is 0, overrides the
// authority's.
func Rotate(ctx context.Context, authority string, paths []string, validFor time.Duration) (rotations []Rotation, err error) {
	var renewed []*config.Profile
	err = editLasting(ctx, authority, validFor, func(a *config.Authority) error {
		for _, path := range paths {
			p, old, err := a.Renew(path)
			if err != nil {
				return err
			}
			renewed, rotations = append(renewed, p), append(rotations, Rotation{path, old, p.Credential()})
		}
		return nil
	})
	// After the ledger, so that no key is ever in use that cannot be revoked by name.
	for i := 0; err == nil && i < len(paths); i++ {
		err = rewrite(paths[i], renewed[i].Save)
	}
	return rotations, err
}
