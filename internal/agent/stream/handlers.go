package stream

import (
	"slices"
	"sync"
	"time"

	"github.com/keelwright/keelwright/internal/shard"
)

const (
	// reconnectWait is how long payloads wait for a library, after the agent has started or one has left.
	// Later they fail at once, since a wait holds locks in other services.
	reconnectWait = time.Second
	reconnectPoll = 2 * time.Millisecond
)

// handlers knows which connections take each service's payloads.
type handlers struct {
	mu      sync.Mutex
	of      map[string][]*connection
	turn    int
	changed time.Time
}

// offer has a connection take the payloads of the services in a request, and of no others.
func (c *connection) offer(r *Request) *Error {
	if c.Service == nil {
		return malformed("this agent has no handlers: start it with --service and --postgres")
	}
	for i, service := range r.Services {
		own, served := c.Service.Services(), false
		if whole := shard.Service(service); whole != service { // under which a library is sent its payloads
			return malformed("serve %.80q, and not %.80q: every shard's handler has the name of its service", whole, service)
		} else if r.Services[i], served = shard.Among(own, service); !served {
			return malformed("the agent's profile is for %q, and not for %.80q", own, service)
		}
	}
	c.handlers.set(c, r.Services)
	c.noteApplication(c.takesPart())
	c.reply(r, &Message{})
	return nil
}

// expect notes that libraries are about to connect.
func (h *handlers) expect() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.changed = time.Now()
}

func (h *handlers) set(c *connection, services []string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for service, takers := range h.of {
		if slices.Contains(takers, c) {
			h.of[service], h.changed = slices.DeleteFunc(takers, func(other *connection) bool { return other == c }), time.Now()
		}
	}
	for _, service := range services {
		h.of[service] = append(h.of[service], c)
	}
}

// has reports whether a connection takes a service's payloads.
func (h *handlers) has(c *connection, service string) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Contains(h.of[service], c)
}

// hasAny reports whether a connection takes any service's payloads.
func (h *handlers) hasAny(c *connection) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, takers := range h.of {
		if slices.Contains(takers, c) {
			return true
		}
	}
	return false
}

// pick returns each of a service's connections in turn, or nil if it has none. It passes over one that is swamped or
// draining, unless all are.
func (h *handlers) pick(giveUp <-chan struct{}, service string) *connection {
	for {
		h.mu.Lock()
		if takers := h.of[service]; len(takers) > 0 {
			defer h.mu.Unlock()
			for range takers {
				h.turn++
				if next := takers[h.turn%len(takers)]; !next.isSwamped() && !next.draining.Load() {
					break
				}
			}
			return takers[h.turn%len(takers)]
		}
		mayWait := time.Since(h.changed) < reconnectWait
		h.mu.Unlock()
		if mayWait {
			select {
			case <-time.After(reconnectPoll):
				continue
			case <-giveUp:
			}
		}
		return nil
	}
}
