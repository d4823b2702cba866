package admin

import (
	"context"
	"crypto/x509"
	"net/http"
	"sync"

	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/protocol"
)

// An acceptor with a new disk has only its profile, which may be from before a revocation or a replacement. So it asks
// the others before it believes any of them. This is the one path that is for acceptors and not for admins, and it
// tells only what a session would.

const membershipPath = "/v1/membership"

type membership struct {
	Signed []byte `json:"signed"` // a [pki.Trust]
	Groups Groups `json:"groups"`
}

func routeMembership(mux *http.ServeMux, keyring *config.Keyring, src Source) {
	mux.HandleFunc("GET "+membershipPath, func(w http.ResponseWriter, r *http.Request) {
		trust, _ := keyring.Trust()
		layout, _ := src.Layout(r.Context()) // one whose log is not open still has its revocations to tell
		reply(w, membership{trust.Signed, GroupsOf(layout)}, nil)
	})
}

// AskPeers gives an acceptor's keyring the trust lists of the others in its profile. It returns the layout of those that no
// list revokes. It waits for each until ctx ends, since the first to answer may be a thief.
func AskPeers(ctx context.Context, p *config.Profile, keyring *config.Keyring) (layout protocol.Layout) {
	c := &Client{profile: p, keyring: keyring, seeds: p.Acceptors}
	defer c.forgetLinks()
	said, from := make([]membership, len(p.Acceptors)), make([]*x509.Certificate, len(p.Acceptors))
	var wg sync.WaitGroup
	for i, a := range p.Acceptors {
		if a.ID != p.Identity.Acceptor {
			wg.Go(func() { from[i], _ = c.request(ctx, a, membershipPath, nil, &said[i]) })
		}
	}
	wg.Wait()
	for _, m := range said {
		_ = keyring.Offer(m.Signed) // one that is not authentic changes nothing
	}
	for i, m := range said {
		if from[i] != nil && c.checkNotRevoked(from[i]) == nil {
			layout, _ = layout.Merge(m.Groups.Layout())
		}
	}
	return layout
}
