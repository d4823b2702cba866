package sim

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/wire"
)

// The oracle knows what is saved without asking any acceptor. It reads each batch of a log at
// the moment that the file system makes it durable. Nobody may be told a value until F+1 disks
// have held it in one ballot. And a value is saved, never to change, once somebody has been told
// it or it is on enough disks to outvote a bad one, whether or not any acceptor has noticed.
type oracle struct {
	transactions []*transaction
	byID         map[protocol.ID]*transaction
	closings     map[protocol.Epoch]*closing
	decoder      wire.Decoder
	lastCommit   time.Duration // when the latest transaction told as committed was minted
}

type transaction struct {
	protocol.Submit
	mintedAt time.Duration
	custody  custody
	reached  bool               // some store was asked to prepare it
	votes    map[string][2]bool // by service: whether it ever voted no, and yes
	ballots  map[protocol.Ballot]*acceptance[protocol.Outcome]
	vetoed   acceptance[protocol.Outcome] // the abort that ballot 0 may carry beside its commit
	saved    protocol.Outcome
}

type closing struct {
	transactions []*transaction
	ballots      map[protocol.Ballot]*acceptance[[]protocol.Digest]
	saved        bool
	savedAt      time.Duration
}

// An acceptance is the one value of a ballot, and the members whose disks have held it.
type acceptance[T any] struct {
	value    T
	disks    uint16
	tellable bool
}

func (x *acceptance[T]) add(a *acceptor, s protocol.SeriesID) (saved bool) {
	if s.Group() != a.group.id {
		a.w.violate("Paxos stays inside a group", "%s accepted a value in series %016x", a.name, uint64(s))
	}
	x.disks |= 1 << a.member
	x.tellable = bits.OnesCount16(x.disks) >= a.group.majority()
	return bits.OnesCount16(x.disks) > a.group.majority()
}

// tellable reports whether F+1 disks have held an outcome, on its own or in a list.
func (o *oracle) tellable(t *transaction, outcome protocol.Outcome) (ok bool) {
	ok = t.vetoed.tellable && outcome == protocol.Aborted
	for _, x := range t.ballots {
		ok = ok || x.tellable && x.value == outcome
	}
	for _, x := range o.closing(t.ID.Epoch).ballots {
		ok = ok || x.tellable && listed(x.value, t) == outcome
	}
	return ok
}

func listed(list []protocol.Digest, t *transaction) protocol.Outcome {
	if slices.Contains(list, t.ID.Digest) {
		return protocol.Committed
	}
	return protocol.Aborted
}

func newOracle() oracle {
	return oracle{byID: map[protocol.ID]*transaction{}, closings: map[protocol.Epoch]*closing{}}
}

func (o *oracle) closing(e protocol.Epoch) *closing {
	if o.closings[e] == nil {
		o.closings[e] = &closing{ballots: map[protocol.Ballot]*acceptance[[]protocol.Digest]{}}
	}
	return o.closings[e]
}

func (w *world) onMint(m protocol.Submit) *transaction {
	t := &transaction{Submit: m, mintedAt: w.now, votes: map[string][2]bool{}, ballots: map[protocol.Ballot]*acceptance[protocol.Outcome]{}}
	c := w.closing(m.ID.Epoch)
	if c.saved {
		t.saved = protocol.Aborted
	}
	w.transactions, c.transactions, w.byID[m.ID] = append(w.transactions, t), append(c.transactions, t), t
	return t
}

// onDurable reads a batch in the format that package wal documents.
func (w *world) onDurable(a *acceptor, batch []byte) {
	const lengthAt, headerBytes = 16, 32
	for records := batch[headerBytes:][:binary.LittleEndian.Uint64(batch[lengthAt:])]; len(records) > 0; {
		length, n := binary.Uvarint(records)
		must(w.decoder.Decode(records[n:][:length], func(m protocol.Message) { w.onRecord(a, m) }))
		records = records[n+int(length):]
	}
}

func (w *world) onRecord(a *acceptor, record protocol.Message) {
	if w.trace != nil {
		w.logf("%s has on disk %s", a.name, show(record))
	}
	switch r := record.(type) {
	case protocol.Phase2a:
		t, outcome := w.byID[r.ID], r.Votes.Outcome()
		if r.Ballot.IsZero() && outcome == protocol.Aborted {
			t.vetoed.add(a, r.ID.Epoch.Series)
			w.save(t, outcome) // only a veto puts it there, and after that nothing else is possible
			return
		}
		if t.ballots[r.Ballot] == nil {
			t.ballots[r.Ballot] = &acceptance[protocol.Outcome]{value: outcome}
		}
		if t.ballots[r.Ballot].value != outcome {
			w.violate("one value in a ballot", "%v has two in ballot %v", t.ID, r.Ballot)
		}
		if t.ballots[r.Ballot].add(a, r.ID.Epoch.Series) {
			w.save(t, outcome)
		}
	case protocol.Close2a:
		c := w.closing(r.Epoch)
		if c.ballots[r.Ballot] == nil {
			c.ballots[r.Ballot] = &acceptance[[]protocol.Digest]{value: r.List.Committed}
		}
		if !slices.Equal(c.ballots[r.Ballot].value, r.List.Committed) {
			w.violate("one value in a ballot", "epoch %v has two lists in ballot %v", r.Epoch, r.Ballot)
		}
		if c.ballots[r.Ballot].add(a, r.Epoch.Series) {
			w.saveList(c, r.List.Committed)
		}
		if a.group.onListAccepted != nil {
			a.group.onListAccepted(a, r)
		}
	case protocol.Closed:
		c, ok := w.closing(r.Epoch), false
		for _, x := range c.ballots {
			ok = ok || x.tellable && slices.Equal(x.value, r.List.Committed)
		}
		if !ok {
			w.violate("P2", "%s closed epoch %v with a list that F+1 disks never held", a.name, r.Epoch)
		}
		w.saveList(c, r.List.Committed)
	}
}

func (w *world) saveList(c *closing, list []protocol.Digest) {
	if !c.saved {
		c.saved, c.savedAt = true, w.now
	}
	for _, t := range c.transactions {
		w.save(t, listed(list, t))
	}
}

// tell checks what a client or a participant is told.
func (w *world) tell(who string, t *transaction, outcome protocol.Outcome) {
	if !w.tellable(t, outcome) {
		w.violate("P2", "%s is told that %v %v, which F+1 disks never held", who, t.ID, outcome)
	}
	w.save(t, outcome)
}

func (w *world) save(t *transaction, outcome protocol.Outcome) {
	if t.saved != protocol.Undecided && t.saved != outcome {
		w.violate("P1 and P2", "%v was saved as %v, and now as %v", t.ID, t.saved, outcome)
	}
	t.saved = outcome
	for _, op := range t.Ops {
		if outcome == protocol.Committed && !t.votes[op.Service][1] {
			w.violate("P1", "%v committed, but %s never voted prepared", t.ID, op.Service)
		}
	}
}

func (w *world) onPrepare(part protocol.Part) {
	t := w.byID[part.ID]
	if t.reached = true; t.custody == refused {
		w.violate("refused means nothing happens", "%s is asked to prepare %v", part.Service, t.ID)
	}
}

func (w *world) onRefused(t *transaction) {
	if w.count(toldRefused); t.reached {
		w.violate("refused means nothing happens", "%v is refused after a prepare", t.ID)
	}
}

func (w *world) onVote(s *store, part protocol.Part, prepared bool) {
	t := w.byID[part.ID]
	votes := t.votes[part.Service]
	votes[0], votes[1] = votes[0] || !prepared, votes[1] || prepared
	if t.votes[part.Service] = votes; votes[0] && votes[1] {
		w.count(votesChanged)
	}
	unsynced := slices.ContainsFunc(s.unsynced, func(c change) bool { return c.prepared == part })
	if prepared && t.saved != protocol.Aborted && (unsynced || !s.holds(part) && s.applied[part] == 0) {
		w.violate("a vote is durable", "%s votes prepared for %v, which its disk does not hold", part.Service, t.ID)
	}
}

func (w *world) onLearn(p *participant, part protocol.Part, outcome protocol.Outcome) {
	t, s := w.byID[part.ID], p.store
	w.logf("%s learns of %v for %s: %v", p.name, t.ID, part.Service, outcome)
	c := w.closing(t.ID.Epoch)
	if c.saved && s.holds(part) && outcome == protocol.Committed && w.now > c.savedAt+w.retention {
		w.count(commitsLearnedPastRetention)
	}
	if outcome == protocol.Aborted && s.applied[part] == 1 && s.belowFloor(part) {
		// "Expired" reaches the store as an abort, which does nothing to a part that it has
		// applied and can never hold again.
		return
	}
	w.tell(p.name, t, outcome)
	if outcome == protocol.Committed && !s.holds(part) && s.applied[part] == 0 {
		w.violate("applied once", "%v committed, but %s has lost its part", t.ID, part.Service)
	}
}

func (w *world) onTold(c *client, t *transaction, outcome protocol.Outcome) {
	switch outcome {
	case protocol.Committed:
		w.count(toldCommitted)
		w.lastCommit = max(w.lastCommit, t.mintedAt)
	case protocol.Aborted:
		w.count(toldAborted)
	case protocol.Expired:
		w.count(toldExpired)
		if e := w.closing(t.ID.Epoch); !e.saved || w.now < e.savedAt+w.retention {
			w.violate("retention", "%s is told too soon that %v expired", c.name, t.ID)
		}
		return
	}
	w.tell(c.name, t, outcome)
}

// checkStores demands that each store holds or has applied its part of every commit, and no other.
func (w *world) checkStores() {
	for _, t := range w.transactions {
		for _, op := range t.Ops {
			part := protocol.Part{ID: t.ID, Service: op.Service}
			s := w.stores[slices.IndexFunc(w.stores, func(s *store) bool { return slices.Contains(s.services, op.Service) })]
			committed, applied := t.saved == protocol.Committed, s.applied[part] == 1
			if committed != applied && (applied || !s.holds(part)) {
				w.violate("applied once", "%v is %v, and %s applied it %d times", t.ID, t.saved, op.Service, s.applied[part])
			}
		}
	}
}
