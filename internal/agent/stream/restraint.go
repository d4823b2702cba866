package stream

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/keelwright/keelwright"
)

// A restraint bounds the transactions that the agent's applications have under way at a service which keeps answering that it is busy.
//
// Such an answer is dear. It comes after a wait, the other services have worked in vain, and all that time the caller has kept
// one of its server's few threads. Once those are all taken, requests queue where no library can see them, and are answered seconds late.
// So the agent refuses the excess itself. Each service has a window, as a TCP connection has, and transactions that do not
// use a busy service are not held back. See journal/overload-through-the-agent.md.
type restraint struct {
	mu       sync.Mutex
	underWay map[string]int
	windows  map[string]float64 // of the services that have lately been busy
	refusals int                // by those
	last     time.Time          // of those
	freed    chan struct{}      // is closed when a transaction ends; nil unless somebody waits for that
}

const (
	// Fewer refusals than leastRefusals more likely show a stall than an overload. After a calm, all are forgotten.
	leastRefusals, calm = 24, 3 * time.Second

	leastWindow, shrinkage = 2, 0.7

	// A transaction that has work elsewhere may exceed a window so many times, since to refuse it wastes that work.
	laterShare = 3

	// restraintWait smooths a burst, and keeps callers who ask again at once from spinning.
	restraintWait = 20 * time.Millisecond
)

func newRestraint() *restraint {
	return &restraint{underWay: map[string]int{}, windows: map[string]float64{}}
}

func errRestrained(service string) error {
	return fmt.Errorf("%w: %s has been refusing transactions as busy, and has as many of this agent's as it can take, so this one was not sent to it", keelwright.ErrNoRoom, service)
}

// A pass is one transaction's place in the windows. A nil one is held back by none.
type pass struct {
	*restraint

	// The restraint's mutex guards these.
	services []string
	left     bool // a step that has outlived its try must take no place
}

// enter takes a place at all of some services. If it cannot, it takes none, and names one that is full.
func (p *pass) enter(services ...string) (full string, ok bool) {
	if p == nil {
		return "", true
	}
	var timeout <-chan time.Time
	for {
		full, freed := p.tryEnter(services)
		if freed == nil {
			return "", true
		} else if timeout == nil {
			timeout = time.After(restraintWait)
		}
		select {
		case <-freed:
		case <-timeout:
			return full, false
		}
	}
}

func (p *pass) tryEnter(services []string) (full string, freed <-chan struct{}) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.refusals > 0 && time.Since(p.last) > calm {
		p.refusals = 0
		clear(p.windows)
	}
	for _, service := range services {
		window, isBusy := p.windows[service]
		if len(p.services) > 0 {
			window *= laterShare
		}
		if isBusy && p.refusals >= leastRefusals && p.underWay[service] >= int(window) && !slices.Contains(p.services, service) {
			if p.freed == nil {
				p.freed = make(chan struct{})
			}
			return service, p.freed
		}
	}
	for _, service := range services {
		if !p.left && !slices.Contains(p.services, service) && len(p.services) < keelwright.MaxServices {
			p.services = append(p.services, service)
			p.underWay[service]++
		}
	}
	return "", nil
}

// noteBusy takes a service's refusal of the transaction.
func (p *pass) noteBusy(service string) {
	if p == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	earlier, known := p.windows[service]
	if !slices.Contains(p.services, service) { // as with a shard, whose refusal says nothing of the others
		return
	}
	window := float64(p.underWay[service])
	if known && p.refusals >= leastRefusals {
		window = min(window, earlier)
	}
	p.windows[service], p.refusals, p.last = max(shrinkage*window, leastWindow), p.refusals+1, time.Now()
}

func (p *pass) used() []string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(p.services)
}

// leave ends the transaction. A window grows by one for each windowful of commits.
func (p *pass) leave(committed bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, service := range p.services {
		if window, ok := p.windows[service]; ok && committed {
			p.windows[service] += 1 / window
		}
		if p.underWay[service]--; p.underWay[service] == 0 {
			delete(p.underWay, service)
		}
	}
	if p.services, p.left = nil, true; p.freed != nil {
		close(p.freed)
		p.freed = nil
	}
}

// approach comes before a try's use of a service. If that is refused the try cannot commit, whatever the application makes of the error.
func (s *scope) approach(service string) error {
	if _, ok := s.pass.enter(service); !ok {
		err := errRestrained(service)
		s.restrained.Store(&err)
		return err
	}
	return nil
}
