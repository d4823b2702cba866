package provision

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/quorum"
)

// Edit is [Folder.Update] for an authority at any path, when the acceptors stay as they are.
func Edit(ctx context.Context, authority string, change func(*config.Authority) error) error {
	return Folder(filepath.Dir(authority)).update(ctx, authority, protocol.Layout{}, change, nil)
}

// NoteSeats is [Folder.Update] for only the seats that a layout's groups have given to spares. It does nothing if the authority has them all.
func NoteSeats(ctx context.Context, authority string, layout protocol.Layout) error {
	a, err := config.LoadAuthority(authority)
	if err != nil {
		return err
	}
	var given protocol.Layout
	for _, g := range layout.Groups {
		listed := config.InGroup(a.Acceptors, g.ID)
		isNews := func(a config.Acceptor) bool {
			return g.Hosts[a.Member()].Given() && g.Hosts[a.Member()].Generation > a.Generation
		}
		if len(listed) == len(g.Hosts) && quorum.Even(len(listed)) && slices.ContainsFunc(listed, isNews) {
			given.Groups = append(given.Groups, protocol.Group{ID: g.ID, Hosts: g.Hosts})
		}
	}
	if len(given.Groups) == 0 {
		return nil
	}
	return Folder(filepath.Dir(authority)).update(ctx, authority, given, nil, nil)
}

// deliver writes the profiles that issue returns, by their paths, with credentials that last for validFor, unless that is 0.
//
// Each is first a draft, then in the ledger, and only then in its place. So no key is ever in use that the ledger lacks. And a draft that is
// still there shows that its key never reached anybody, so running the command again takes that key out of the ledger,
// unless it is the one that is being replaced.
func deliver(ctx context.Context, authority string, validFor time.Duration, issue func(*config.Authority) (map[string]*config.Profile, error)) error {
	const draft = ".unissued"
	var profiles map[string]*config.Profile
	return Folder(filepath.Dir(authority)).update(ctx, authority, protocol.Layout{}, func(a *config.Authority) (err error) {
		usual := a.ValidFor
		a.ValidFor = cmp.Or(validFor, usual)
		profiles, err = issue(a)
		a.ValidFor = usual
		if err != nil {
			return err
		}
		for path, p := range profiles {
			path = target(path)
			if abandoned, err := config.Load(path + draft); err == nil {
				a.Issued = slices.DeleteFunc(a.Issued, func(i config.Issue) bool { return i.Key == abandoned.Credential().Key && !i.Replaced })
			}
			if err := errors.Join(os.RemoveAll(path+draft), p.Save(path+draft)); err != nil {
				return err
			}
		}
		return nil
	}, func() (err error) {
		for path := range profiles {
			err = errors.Join(err, install(target(path)+draft, target(path)))
		}
		return err
	})
}

// An Order asks for a further profile.
type Order struct {
	Role     string            // service, client, admin or spare
	Names    []string          // a service's names; or a client's, and then those that it may address; or an admin's; or a spare's place
	Group    *protocol.GroupID // a spare's; it may be left out if there is one
	Path     string            // by default in services/, clients/ or admins/ beside the authority
	ValidFor time.Duration     // by default as the authority says
	Replace  bool              // of the credentials whose names overlap a service's
}

// Issue writes a new profile, enters it in the authority's ledger, and returns it with its path.
// If the file exists, the error is [fs.ErrExist] and nothing has changed.
func Issue(ctx context.Context, authority string, o Order) (p *config.Profile, path string, err error) {
	err = deliver(ctx, authority, o.ValidFor, func(a *config.Authority) (_ map[string]*config.Profile, err error) {
		if p, err = o.issue(a); err != nil {
			return nil, err
		}
		path = cmp.Or(o.Path, Folder(filepath.Dir(authority)).issued(p.Identity.Role, p.Identity.Name))
		if _, err := os.Lstat(path); err == nil {
			return nil, &fs.PathError{Op: "open", Path: path, Err: fs.ErrExist}
		}
		return map[string]*config.Profile{path: p}, nil
	})
	return p, path, err
}

func (o Order) issue(a *config.Authority) (*config.Profile, error) {
	switch {
	case len(o.Names) == 0:
		return nil, errors.New("a credential needs a name")
	case o.Role == "spare":
		return o.issueSpare(a)
	case o.Group != nil:
		return nil, errors.New("only a spare's credential is for one group")
	case o.Role == "service":
		if err := a.ClearOverlaps(o.Names, o.Replace); err != nil {
			return nil, err
		}
		return a.Service(o.Names...)
	case o.Role == "client":
		return a.Client(o.Names[0], o.Names[1:]...)
	case o.Role == "admin" && len(o.Names) == 1:
		return a.Admin(o.Names[0])
	case o.Role == "admin":
		return nil, errors.New("an admin's credential takes one name")
	}
	return nil, fmt.Errorf("cannot issue for %q: the roles are service, client, admin and spare", o.Role)
}

func (o Order) issueSpare(a *config.Authority) (*config.Profile, error) {
	first, last := a.Acceptors[0].Group(), a.Acceptors[len(a.Acceptors)-1].Group()
	switch {
	case len(o.Names) != 1:
		return nil, errors.New("a spare's credential takes one HOST:PORT, or HOST:PORT@ZONE")
	case o.Group == nil && first != last:
		return nil, errors.New("the cluster has several groups, so give the spare's with --group")
	}
	return a.Spare(*cmp.Or(o.Group, &first), o.Names[0])
}

// A Rotation is a profile that has been given a new credential.
type Rotation struct {
	Profile string         `json:"profile"`
	Old     pki.Credential `json:"old"`
	New     pki.Credential `json:"new"`
}

// Rotate gives each profile a new credential, in place. validFor, unless it is 0, overrides the
// authority's. It passes over machines that have left the cluster, and fails if no other is named.
func Rotate(ctx context.Context, authority string, paths []string, validFor time.Duration) (rotations []Rotation, err error) {
	err = deliver(ctx, authority, validFor, func(a *config.Authority) (map[string]*config.Profile, error) {
		renewed := map[string]*config.Profile{}
		var left error
		for _, path := range paths {
			if renewed[filepath.Clean(path)] != nil {
				continue
			}
			p, old, err := a.Renew(path)
			if errors.Is(err, config.ErrLeft) {
				left = err
				continue
			} else if err != nil {
				return nil, err
			}
			renewed[filepath.Clean(path)], rotations = p, append(rotations, Rotation{path, old, p.Credential()})
		}
		if len(renewed) == 0 {
			return nil, left
		}
		return renewed, nil
	})
	return rotations, err
}
