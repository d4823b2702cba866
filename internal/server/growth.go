package server

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/internal/protocol"
)

// ErrSuperseded ends a server whose place in the cluster has been taken.
var ErrSuperseded = errors.New("another machine has taken this acceptor's place in the cluster; erase its data directory")

// replaced is called by handshakes, outside the incarnation's turns.
func (s *server) replaced(id pki.Identity) bool {
	b := s.state.Load().incarnation
	return b != nil && b.Replaced(id)
}

// Layout implements [admin.Source].
func (s *server) Layout(ctx context.Context) (protocol.Layout, error) {
	return inTurn(ctx, s.state.Load(), func(_ time.Duration, b *Incarnation) protocol.Layout { return b.Acceptor.Layout() })
}

// Amend implements [admin.Source].
func (s *server) Amend(ctx context.Context, change protocol.Layout) (protocol.Layout, error) {
	for _, g := range change.Groups {
		if !g.Valid() {
			return protocol.Layout{}, fmt.Errorf("group %d needs hosts, and a successor younger than itself if it is retiring", g.ID)
		}
		// What is logged must be readable again.
		if err := config.CheckGroup(g); err != nil {
			return protocol.Layout{}, err
		}
	}
	st, saved := s.state.Load(), make(chan protocol.Layout, 1)
	refusal, err := inTurn(ctx, st, func(now time.Duration, b *Incarnation) error {
		return b.Acceptor.Amend(now, change, func(l protocol.Layout) { saved <- l })
	})
	if err = errors.Join(refusal, err); err != nil {
		return protocol.Layout{}, err
	}
	return await(ctx, st, saved)
}
