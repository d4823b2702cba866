package baselines

import (
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/pki"
)

// contacts is what a client or a participant knows of the coordinators, by their number.
type contacts []contact

type contact struct {
	peer  peer
	hello keelwright.ID
	heard time.Time
}

func (c *contact) alive(now time.Time) bool { return now.Sub(c.heard) < silenceLimit }

func (cs contacts) connected(p peer, who pki.Identity) { cs[who.Acceptor] = contact{peer: p} }

func (cs contacts) disconnected(p peer) { cs.update(p, contact{}) }

func (cs contacts) greeted(p peer, m message) { cs.update(p, contact{p, m.id, time.Now()}) }

func (cs contacts) update(p peer, c contact) {
	for i := range cs {
		if cs[i].peer == p {
			cs[i] = c
		}
	}
}

// firstAlive looks from the given coordinator onwards, and may return nil.
func (cs contacts) firstAlive(now time.Time, from int) *contact {
	for i := range cs {
		if c := &cs[(from+i)%len(cs)]; c.alive(now) {
			return c
		}
	}
	return nil
}

// lastHeard returns nil if no coordinator that is still connected has said hello.
func (cs contacts) lastHeard() (last *contact) {
	var at time.Time
	for i := range cs {
		if cs[i].heard.After(at) {
			last, at = &cs[i], cs[i].heard
		}
	}
	return last
}

// A doubt is a wait for an outcome.
type doubt struct {
	since time.Time // zero if nobody is going to tell unasked
	asked time.Time
}

// pursue sends an inquiry if one is due: to the transaction's own coordinator while that lives,
// and otherwise to another.
func (cs contacts) pursue(now time.Time, d *doubt, part keelwright.Part) {
	if now.Sub(d.asked) < askInterval {
		return
	}
	to := cs.firstAlive(now, int(part.Tx[len(part.Tx)-1]))
	for i := range cs {
		if c := &cs[i]; c.alive(now) && c.hello.Epoch().Series == part.Tx.Epoch().Series {
			if now.Sub(d.since) < overdue {
				return
			}
			to = c
		}
	}
	if to != nil {
		d.asked = now
		to.peer.send(message{kind: inquiry, id: part.Tx, service: part.Service})
	}
}
