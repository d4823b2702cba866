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

// keptNotes are those of the epochs that have been spilled, whose records have none. They stay in memory, up to a bound.
type keptNotes struct {
	byEpoch map[protocol.Epoch][]byte
	bytes   int
}

func (k *keptNotes) add(e protocol.Epoch, notes []byte) {
	if len(notes) == 0 || k.bytes+len(notes) > maxKeptNotesBytes {
		return
	} else if k.byEpoch == nil {
		k.byEpoch = map[protocol.Epoch][]byte{}
	}
	k.byEpoch[e], k.bytes = append(k.byEpoch[e], notes...), k.bytes+len(notes)
}

func (k *keptNotes) take(e protocol.Epoch) []byte {
	notes := k.byEpoch[e]
	delete(k.byEpoch, e)
	k.bytes -= len(notes)
	return notes
}

func (lg *ledger) handOnRemains(closed protocol.Closed) {
	e, kept := lg.epoch(closed.Epoch), lg.keptNotes.take(closed.Epoch)
	if e == nil {
		return
	}
	r := Remains{Closed: closed, Instances: &e.Instances, Notes: e.notes}
	if kept != nil {
		r.Notes = append(kept, e.notes...)
	}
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

// MintsIn reports whether a series is our own, and still in use. Of any other we hear late how far it has got.
func (a *Acceptor) MintsIn(id protocol.SeriesID) bool {
	s := a.minter.minting.series
	return s != nil && s.ID == id
}
