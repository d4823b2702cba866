// Progress: a mistake in this file can only cost time.

package acceptor

import (
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/paxos"
)

// Remains is what we knew of an epoch beyond its list, at the moment that it closed. No outcome depends on any of it.
// It is valid only during the call of [Config.OnClosed].
type Remains struct {
	protocol.Closed
	Instances *paxos.Instances
	Notes     []byte        // see [Decided]
	Age       time.Duration // since we first heard of the epoch, or 0 if that was in an earlier incarnation
}

// noteBegun is kept with the series, so that it outlasts a spill.
func (s *series) noteBegun(n uint32, now protocol.Time) {
	if s.begunAt == nil {
		s.begunAt = map[uint32]protocol.Time{}
	}
	s.begunAt[n] = now
}

func (lg *ledger) handOnRemains(closed protocol.Closed) {
	e := lg.epoch(closed.Epoch)
	if e == nil {
		return
	}
	r := Remains{Closed: closed, Instances: &e.Instances, Notes: e.notes}
	if at, known := e.series.begunAt[e.name.Number]; known {
		r.Age = lg.now - at
		delete(e.series.begunAt, e.name.Number)
	}
	if lg.cfg.OnClosed != nil {
		lg.cfg.OnClosed(r)
	}
}

// BeganEmpty reports whether our group was not formatted as one, and so may have had a life of which no disk knows.
func (a *Acceptor) BeganEmpty() bool { return a.peers.own().Era.Founding != 0 }

// AllSeries returns every series that we have heard of, and whether that is all of our group's.
func (a *Acceptor) AllSeries() (all []protocol.Series, joined bool) {
	for _, s := range a.ledger.history {
		all = append(all, s.Series)
	}
	return all, a.catchUp.joined()
}
