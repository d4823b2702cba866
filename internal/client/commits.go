package client

import (
	"sync"

	"github.com/keelwright/keelwright/internal/protocol"
)

// recentCommits holds the ids of the latest transactions that acceptors have told a client were committed.
// That outcome is final, so an entry never goes stale, and is dropped only to make room.
type recentCommits struct {
	mu           sync.Mutex
	newer, older map[protocol.ID]struct{}
}

func (r *recentCommits) add(id protocol.ID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.newer) == rememberedCommits {
		r.newer, r.older = r.older, r.newer
		clear(r.newer)
	}
	if r.newer == nil {
		r.newer = map[protocol.ID]struct{}{}
	}
	r.newer[id] = struct{}{}
}

func (r *recentCommits) has(id protocol.ID) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	_, newer := r.newer[id]
	_, older := r.older[id]
	return newer || older
}

// WasToldCommitted reports whether [Conn.Submit] or [Conn.Lookup] has lately returned a commit for the id.
func (c *Conn) WasToldCommitted(id protocol.ID) bool { return c.commits.has(id) }
