package admin

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/internal/protocol"
)

// A Client asks all of a cluster's acceptors at once. It keeps a connection for a few seconds,
// since a change to a large cluster asks round after round.
type Client struct {
	// Timeout is how long each call waits for a silent acceptor. With 0, it waits until its context ends.
	Timeout time.Duration

	profile *config.Profile
	keyring *config.Keyring // a console runs for longer than a certificate may last

	mu      sync.Mutex
	seeds   []config.Acceptor
	layout  protocol.Layout
	links   map[string]*http.Transport // by the name that each acceptor must prove
	tellers []*teller

	heardMajority atomic.Bool // in the last round
}

// NewClient returns a client that uses an admin's profile.
func NewClient(p *config.Profile) (*Client, error) {
	if p.Identity.Role != pki.RoleAdmin {
		return nil, fmt.Errorf("this needs a profile with the admin role, such as admin.toml, and the one for %q has the %s role", p.Identity.Name, p.Identity.Role)
	}
	return &Client{profile: p, keyring: config.NewKeyring(p, time.Now), seeds: slices.Clone(p.Acceptors)}, nil
}

// Status returns every acceptor's status, in order of id.
func (c *Client) Status(ctx context.Context) []Answer[Status] {
	return askAll[Status](ctx, c, "/v1/status", nil)
}

// Transaction returns the views of the group that answers for a transaction, in order of id. It
// changes nothing.
func (c *Client) Transaction(ctx context.Context, id keelwright.ID) []Answer[Transaction] {
	return answering(c, id, askAll[Transaction](ctx, c, "/v1/tx/"+id.String(), nil))
}

// answering keeps the answers of the group that answers for a transaction.
func answering[T any](c *Client, id keelwright.ID, answers []Answer[T]) []Answer[T] {
	owner := protocol.SeriesID(id.Epoch().Series).Group()
	if _, known := c.Layout().Group(owner); !known {
		return answers
	}
	group := c.Layout().Successor(owner, protocol.Retired)
	return slices.DeleteFunc(answers, func(a Answer[T]) bool { return a.Group() != group })
}

// Lookup asks for a transaction's outcome through the protocol, as a client would, and so decides
// one that was left undecided. The client's profile must have come from a file.
func (c *Client) Lookup(ctx context.Context, id keelwright.ID) (keelwright.Outcome, error) {
	ctx, cancel := c.withTimeout(ctx)
	defer cancel()
	client, err := keelwright.Dial(ctx, c.profile.Path())
	if err != nil {
		return keelwright.Unknown, err
	}
	defer client.Close()
	return client.Lookup(ctx, id)
}

// Abort has any acceptor that is waiting for a transaction's votes stop, and returns what came of
// that. It overrules nothing, so the outcome may be a commit.
func (c *Client) Abort(ctx context.Context, id keelwright.ID) (keelwright.Outcome, error) {
	// An acceptor that does not answer is no obstacle: the lookup takes its transaction over.
	askAll[struct{}](ctx, c, "/v1/tx/"+id.String()+"/give-up", []byte{})
	return c.Lookup(ctx, id)
}

// Profile is the admin's profile that the client uses.
func (c *Client) Profile() *config.Profile { return c.profile }
