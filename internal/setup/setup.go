// Package setup finds and loads the profile with which a client or a service starts.
package setup

import (
	"context"
	"fmt"
	"log/slog"
	"slices"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/node"
	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/internal/transport"
)

// A Setup is what a client and a participant both start with: a profile, and a node that is not yet running.
type Setup struct {
	Path    string // of the profile, if it was given so
	Profile *config.Profile
	Keyring *config.Keyring
	Logger  *slog.Logger
	Node    *node.Node
}

// New loads the profile at a path, or else in some text, or else the one that the environment names.
// Its credential must be for one of the roles.
func New(ctx context.Context, profilePath string, profileText []byte, logger *slog.Logger, roles ...pki.Role) (*Setup, error) {
	source, err := findProfile(profilePath, profileText, roles[0])
	if err != nil {
		return nil, fmt.Errorf("%w: %w", api.ErrInvalid, err)
	}
	p, err := source.load()
	if err != nil {
		return nil, fmt.Errorf("%w: %w", api.ErrInvalid, err)
	}
	if !slices.Contains(roles, p.Identity.Role) {
		return nil, fmt.Errorf("%w: %s is for the role %q, and this needs %q", api.ErrInvalid, source.name, p.Identity.Role, roles[0])
	}
	if err := p.RequireRevokedFile(); err != nil {
		return nil, fmt.Errorf("%w: %w", api.ErrInvalid, err)
	}
	keyring := config.NewKeyring(p, transport.EnvFrom(ctx).WallClock)
	n := node.New(transport.Config{TLS: keyring.TLS(), Logger: logger})
	n.IsService = p.Identity.Role == pki.RoleService
	n.Guard(keyring)
	n.Reseed = func() ([]config.Acceptor, error) {
		latest, err := source.load()
		if err != nil {
			return nil, err
		}
		return latest.Acceptors, nil
	}
	return &Setup{Path: profilePath, Profile: p, Keyring: keyring, Logger: logger, Node: n}, nil
}
