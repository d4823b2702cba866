package admin

import (
	"maps"
	"slices"
	"sync"

	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/pki"
)

// callers are the credentials of the open connections, by remote address. A console keeps its
// connections open, and those of a command end with it.
type callers struct {
	mu   sync.Mutex
	open map[string]pki.Credential
}

func (c *callers) note(address string, credential pki.Credential) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.open == nil {
		c.open = map[string]pki.Credential{}
	}
	c.open[address] = credential
}

func (c *callers) forget(address string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.open, address)
}

// InUse lists the credentials of the admins and the waiting spares who are connected, but for the authority's own envoys.
func (l *Listener) InUse() []pki.Credential {
	l.callers.mu.Lock()
	defer l.callers.mu.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Values(l.callers.open)), func(c pki.Credential) bool { return c.Holder == config.EnvoyIdentity.Holder() })
}
