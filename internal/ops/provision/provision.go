// Package provision lays a new cluster out in one folder:
//
//	authority.toml            issues further credentials; no running process needs it
//	admin.toml                for operators
//	client.toml               for programs that submit transactions
//	services/NAME.toml        one for each service
//	acceptor-N/acceptor.toml  each acceptor-N is copied whole to its machine
//	acceptor-N/data/
//	spare-G-N/acceptor.toml   likewise, for a spare of group G
package provision

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/internal/server"
)

// A Folder is the path of a cluster's folder.
type Folder string

// Authority returns the path of the cluster's authority.
func (f Folder) Authority() string { return f.Join("authority.toml") }

// Admin returns the path of the operator's profile.
func (f Folder) Admin() string { return f.Join("admin.toml") }

// Client returns the path of the client's profile.
func (f Folder) Client() string { return f.Join("client.toml") }

// Service returns the path of a service's profile.
func (f Folder) Service(name string) string { return f.issued(pki.RoleService, name) }

// issued returns where a service's profile is kept, or a further client's or admin's.
func (f Folder) issued(role pki.Role, name string) string {
	if role == pki.RoleSpare {
		return f.Spare(name)
	}
	return filepath.Join(f.dirOf(role), name+".toml")
}

func (f Folder) dirOf(role pki.Role) string { return f.Join(role.String() + "s") }

// Acceptor returns the path of an acceptor's profile.
func (f Folder) Acceptor(id uint16) string { return f.Join(pki.AcceptorName(id), "acceptor.toml") }

// Spare returns the path of a spare's profile.
func (f Folder) Spare(name string) string { return f.Join(name, "acceptor.toml") }

// Join returns a path inside the folder.
func (f Folder) Join(elem ...string) string { return filepath.Join(string(f), filepath.Join(elem...)) }

// Create founds a temporary cluster, for tests or development, with an acceptor at each address, in a folder that is empty or does
// not exist. The acceptors share the settings, but for Dir, which is always "data". Nothing is
// written unless all of the input is valid.
func Create(f Folder, addresses []string, settings config.ServerSettings) (*config.Authority, error) {
	authority, err := config.NewTemporaryAuthority(addresses)
	if err != nil {
		return nil, err
	}
	return authority, Populate(f, authority, settings)
}

// Populate is like [Create], for an authority that has just been founded. It also makes a spare for each further place.
func Populate(f Folder, authority *config.Authority, settings config.ServerSettings, spares ...string) error {
	profiles, err := issueAll(f, authority, settings)
	if err != nil {
		return err
	}
	places := slices.Clone(spares)
	for _, a := range authority.Acceptors {
		places = append(places, a.Address)
	}
	if err := config.CheckPlaces(places...); err != nil {
		return err
	}
	for _, place := range spares {
		p, err := authority.Spare(0, place)
		if err != nil {
			return err
		}
		profiles[f.Spare(p.Identity.Name)] = p
	}
	if entries, err := os.ReadDir(string(f)); len(entries) > 0 {
		return fmt.Errorf("%s is not empty, and a cluster is never written over anything: choose another folder", f)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for path, p := range profiles {
		if err := p.Save(path); err != nil {
			return err
		}
	}
	for _, a := range authority.Acceptors {
		p, err := config.Load(f.Acceptor(a.ID)) // resolves Dir
		if err != nil {
			return err
		}
		if err := server.Format(vfs.Default, p); err != nil {
			return err
		}
	}
	if err := os.WriteFile(f.Join(".gitignore"), []byte("# Private keys: never commit them.\n*\n"), 0o600); err != nil {
		return err
	}
	// Last, so that a folder with an authority is complete.
	return authority.Save(f.Authority())
}

// issueAll returns the founding profiles by path.
func issueAll(f Folder, a *config.Authority, settings config.ServerSettings) (profiles map[string]*config.Profile, err error) {
	profiles = make(map[string]*config.Profile)
	settings.Dir = "data"
	for _, acceptor := range a.Acceptors {
		if profiles[f.Acceptor(acceptor.ID)], err = a.Acceptor(acceptor.ID, settings); err != nil {
			return nil, err
		}
	}
	for _, name := range settings.Services {
		if profiles[f.Service(name)], err = a.Service(name); err != nil {
			return nil, err
		}
	}
	if profiles[f.Client()], err = a.Client("client"); err != nil {
		return nil, err
	}
	profiles[f.Admin()], err = a.Admin("admin")
	return profiles, err
}
