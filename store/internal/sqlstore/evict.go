package sqlstore

import (
	"context"
	"errors"
	"sync"

	"github.com/keelwright/keelwright"
)

// ErrEvicted ends an attempt whose handler was evicted.
var ErrEvicted = errors.New("the handler went on after its context ended, and has lost its locks")

// Handlers are those that are running, which is the only time at which a session may be ended: an
// attempt is marked before the server is told, and a marked one never goes on to prepare. So
// eviction keeps to rule 2. The zero value is ready.
type Handlers struct {
	mu      sync.Mutex
	running map[keelwright.Part]*session
}

type session struct {
	end     func(context.Context) (gone bool, err error)
	evicted bool
}

// Run calls a handler whose attempt has the part's fence row. Only the server can stop a statement
// that is under way, so end asks it to end the session, and reports whether its locks have gone.
// That order may still be on its way when an evicted handler returns or panics, so retire is then
// called to keep the connection from being used again.
func (h *Handlers) Run(part keelwright.Part, handler func() error, end func(context.Context) (gone bool, err error), retire func()) (err error) {
	s := &session{end: end}
	h.mu.Lock()
	if h.running == nil {
		h.running = map[keelwright.Part]*session{}
	}
	h.running[part] = s
	h.mu.Unlock()
	defer func() {
		h.mu.Lock()
		if h.running[part] == s {
			delete(h.running, part)
		}
		evicted := s.evicted
		h.mu.Unlock()
		if evicted {
			retire()
			err = ErrEvicted
		}
	}()
	return handler()
}

// Evict is that of [keelwright.Evictor]. It reports true only once the server shows that the locks
// have gone, which may take a second call.
func (h *Handlers) Evict(part keelwright.Part) bool {
	h.mu.Lock()
	s := h.running[part]
	if s != nil {
		s.evicted = true
	}
	h.mu.Unlock()
	if s == nil {
		return false
	}
	ctx, cancel := Bound(context.Background())
	defer cancel()
	gone, err := s.end(ctx)
	return gone && err == nil
}
