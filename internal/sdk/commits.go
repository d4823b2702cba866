package sdk

import (
	"sync"

	"github.com/keelwright/keelwright/internal/protocol"
)

// recentCommits holds the ids of the latest transactions that acceptors have told a client were committed.
// That outcome is final, so an entry never goes stale, and is dropped only to make room.
//
// Most clients never ask, so an id goes into the map only at the next question.
type recentCommits struct {
	mu             sync.Mutex
	ring           []protocol.ID
	added, indexed int
	index          map[protocol.ID]struct{}
}

func (r *recentCommits) add(id protocol.ID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.ring) <= rememberedCommits {
		r.ring = append(r.ring, id)
	} else {
		oldest := &r.ring[r.added%len(r.ring)]
		delete(r.index, *oldest)
		*oldest = id
	}
	r.added++
}

func (r *recentCommits) has(id protocol.ID) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.index == nil {
		r.index = map[protocol.ID]struct{}{}
	}
	for r.indexed = max(r.indexed, r.added-len(r.ring)); r.indexed < r.added; r.indexed++ {
		r.index[r.ring[r.indexed%len(r.ring)]] = struct{}{}
	}
	_, found := r.index[id]
	return found
}

// WasToldCommitted reports whether [Client.Submit] or [Client.Lookup] has lately returned a commit for the id.
func (c *Client) WasToldCommitted(id protocol.ID) bool { return c.commits.has(id) }
