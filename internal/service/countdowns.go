// Safety: a mistake in this file can give a wrong answer.

package service

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/keelwright/keelwright/internal/protocol/identity"
)

// A countdown measures a time that must not end early, whatever a wall clock does. Its age in seconds is a floor in the store.
// A process reads that, and later raises it to what it read plus the time on its own monotonic clock. Floors take the highest
// value and never add, so replicas count no stretch twice.
type countdown struct {
	name string
	kind countdownKind
}

type countdownKind uint8

const (
	ofDoubt countdownKind = iota // it lasts as long as a key
	ofHold                       // it lasts as long as the acceptors keep a commit
)

// ended is the age of a countdown that is over. So a longer retention cannot bring one back.
const ended = 1 << 30

// countdowns are those that a process has met since its store last passed a check.
type countdowns struct {
	mu    sync.Mutex
	known map[countdown]reading
}

type reading struct {
	age, saved uint32 // as it was read, and as it was last raised
	at         time.Time
}

// hasEnded asks the store only the first time. From then on [Participant.advance] keeps the answer up to date.
func (p *Participant) hasEnded(ctx context.Context, cs *countdowns, c countdown) (bool, error) {
	cs.mu.Lock()
	r, known := cs.known[c]
	cs.mu.Unlock()
	if known {
		return r.age >= ended, nil
	}
	over, err := p.hasReached(ctx, c.name, "", ended)
	if r.age = ended; !over && err == nil {
		r.age, err = p.readFloor(ctx, c.name, "")
	}
	if err != nil {
		return false, err
	}
	r.saved, r.at = r.age, time.Now()
	cs.note(c, r)
	return r.age >= ended, nil
}

func (cs *countdowns) note(c countdown, r reading) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if cs.known == nil {
		cs.known = map[countdown]reading{}
	}
	if cs.known[c].age < ended {
		cs.known[c] = r
	}
}

// end is for a countdown that has run out, or is no longer needed.
func (p *Participant) end(ctx context.Context, c countdown) error {
	return p.raise(ctx, identity.NamedMark(c.name, ended))
}

// advance saves the ages of the countdowns that are running, and ends those that are due.
func (p *Participant) advance(ctx context.Context, cs *countdowns) error {
	cs.mu.Lock()
	known := maps.Clone(cs.known)
	cs.mu.Unlock()
	for c, r := range known {
		if r.age >= ended {
			continue
		}
		over, err := p.hasReached(ctx, c.name, "", ended)
		age := r.age + uint32(time.Since(r.at)/time.Second)
		switch length := p.lengthOf(c); {
		case over || err != nil:
		case length > 0 && time.Duration(age)*time.Second > length:
			over, err = true, p.end(ctx, c)
		case time.Duration(age-r.saved)*time.Second >= claimExpiryInterval:
			r.saved, err = age, p.raise(ctx, identity.NamedMark(c.name, age))
		}
		if err != nil {
			return err
		} else if over {
			r.age = ended
		}
		cs.note(c, r)
	}
	return nil
}

// lengthOf returns 0 until an acceptor has said what the cluster's retention is.
func (p *Participant) lengthOf(c countdown) time.Duration {
	retention := time.Duration(p.retention.Load())
	if retention == 0 {
		return 0
	} else if c.kind == ofHold {
		return retention + claimGrace
	}
	return max(retention+claimGrace, p.cfg.KeyRetention)
}
