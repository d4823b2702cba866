package sim

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/quorum"
	"github.com/keelwright/keelwright/internal/wire"
)

// The oracle knows what is saved without asking any acceptor. It reads each batch of a log at
// the moment that the file system makes it durable. Nobody may be told a value until F+1 disks
// have held it in one ballot. And a value is saved, never to change, once somebody has been told
// it or it is on enough disks to outvote the bad ones, whether or not any acceptor has noticed.
type oracle struct {
	stepsOracle
	transactions []*transaction
	byID         map[protocol.ID]*transaction
	closings     map[protocol.Epoch]*closing
	incarnations map[protocol.SeriesID][]protocol.Incarnation
	absences     map[protocol.SeriesID]absence
	listed       map[protocol.SeriesID]*[protocol.MaxMembers]protocol.Ranges // the lists that each member has ever saved or dropped
	decoder      wire.Decoder
	lastCommit   time.Duration // when the latest transaction told as committed was minted
	lastAbort    time.Duration // likewise
	savedNames   []savedName
}

type transaction struct {
	protocol.Submit
	*stepped       // nil unless it has steps or results
	number     int // among the world's
	mintedAt   time.Duration
	preparedAt time.Duration // when a store was last asked to
	custody    custody
	hostile    bool               // a hostile peer made it up
	stuck      string             // a service whose every prepare of it hangs
	takes      time.Duration      // to prepare, at its first service
	exposed    bool               // a hostile service may take part in it
	presumed   bool               // a disk has accepted its abort as such
	wasVetoed  bool               // by some store
	reached    bool               // some store was asked to prepare it
	votes      map[string][2]bool // by service: whether it ever voted no, and yes
	ballots    map[protocol.Ballot]*acceptance[protocol.Outcome]
	vetoed     acceptance[protocol.Outcome] // the abort that ballot 0 may carry beside its commit
	shown      [protocol.Expired]uint16     // by outcome, the members to which its services have shown it; see disputes.go
	saved      protocol.Outcome
	firstOfTwo protocol.Outcome // takes the place of saved, once it may have two outcomes
	bugs       []string         // the known ones that it has met
	holders    []holders        // each time that F+1 sound disks have accepted an outcome in one ballot
}

type holders struct {
	outcome protocol.Outcome
	members uint16
}

type closing struct {
	transactions []*transaction
	ballots      map[protocol.Ballot]*acceptance[[]protocol.Digest]
	doubtful     []protocol.List // those that a disk has accepted, and whose aborts are presumed
	exists       bool            // it was offered to a client, or a list of it is on a disk
	saved        bool
	list         []protocol.Digest // once it is saved
	savedAt      time.Duration     // from which on retention counts
}

// An acceptance is the one value of a ballot, and the members whose disks have held it.
type acceptance[T any] struct {
	value    T
	disks    uint16
	sound    uint16                             // those that had lost nothing since the series opened
	at       [protocol.MaxMembers]time.Duration // when each first did
	tellable bool                               // F+1 disks have held it
	wide     bool                               // a wide quorum has
}

// add reports whether the value is now saved, whether or not anybody has noticed. In a higher ballot
// F+1 disks are not enough for that, since a quorum may then rest on the participants instead.
func (x *acceptance[T]) add(a *acceptor, s protocol.SeriesID, b protocol.Ballot) (saved bool) {
	w, majority := a.w, a.group.majority()
	if s.Group() != a.group.id {
		w.violate("Paxos stays inside a group", "%s accepted a value in series %016x", a.name, uint64(s))
	}
	if x.disks&(1<<a.member) == 0 {
		x.at[a.member] = w.now
	}
	x.disks |= 1 << a.member
	if a.soundIn(s) {
		x.sound |= 1 << a.member
	}
	disks, sound := bits.OnesCount16(x.disks), bits.OnesCount16(x.sound)
	x.tellable, x.wide = disks >= majority, disks >= quorum.WideSize(len(a.group.members))
	if a.group.even() {
		return sound >= majority
	}
	return b.IsZero() && sound >= majority || x.wide && (!w.manyWipes || sound >= majority)
}

// soundIn reports whether the disk has lost nothing since the boot that a series names.
func (a *acceptor) soundIn(s protocol.SeriesID) bool {
	return a.soundFrom == 0 || a.bootedSince(a.soundFrom, s)
}

// bootedSince reports whether a series names one of the acceptor's boots from the given one on.
func (a *acceptor) bootedSince(first int, s protocol.SeriesID) bool {
	incarnations := a.w.incarnations[s]
	return s.Group() == a.group.id && len(incarnations) > 0 && slices.Contains(a.boots[first:], incarnations[a.member])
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
	withSteps := stepsOracle{map[run]protocol.Part{}, map[string][]*transaction{}, map[string]protocol.ID{}}
	return oracle{
		stepsOracle: withSteps, byID: map[protocol.ID]*transaction{}, closings: map[protocol.Epoch]*closing{},
		absences:     map[protocol.SeriesID]absence{},
		incarnations: map[protocol.SeriesID][]protocol.Incarnation{}, listed: map[protocol.SeriesID]*[protocol.MaxMembers]protocol.Ranges{},
	}
}

func (o *oracle) closing(e protocol.Epoch) *closing {
	if o.closings[e] == nil {
		o.closings[e] = &closing{ballots: map[protocol.Ballot]*acceptance[[]protocol.Digest]{}}
	}
	return o.closings[e]
}

// transaction returns what is known of an id. One that a hostile peer invented has no Ops.
func (w *world) transaction(id protocol.ID) *transaction {
	if t := w.byID[id]; t != nil {
		return t
	}
	t := &transaction{number: len(w.transactions), mintedAt: w.now, votes: map[string][2]bool{}, ballots: map[protocol.Ballot]*acceptance[protocol.Outcome]{}}
	t.ID = id
	c := w.closing(id.Epoch)
	if c.saved {
		t.saved = protocol.Aborted
	}
	w.transactions, c.transactions, w.byID[id] = append(w.transactions, t), append(c.transactions, t), t
	return t
}

const batchHeaderBytes = 32

// recordsOf and onDurable read a batch in the format that package wal documents.
func recordsOf(batch []byte) []byte {
	const lengthAt = 16
	return batch[batchHeaderBytes:][:binary.LittleEndian.Uint64(batch[lengthAt:])]
}

func (w *world) onDurable(a *acceptor, batch []byte) {
	const firstIndexAt = 8
	index := binary.LittleEndian.Uint64(batch[firstIndexAt:])
	for records := recordsOf(batch); len(records) > 0; index++ {
		length, n := binary.Uvarint(records)
		must(w.decoder.Decode(records[n:][:length], func(m protocol.Message) {
			if w.onRecord(a, m); !a.promises.keptBy(index, m) {
				w.violate("an acceptor keeps its promises", "%s has accepted %s", a.name, show(m))
			}
		}))
		records, a.promises.through = records[n+int(length):], max(a.promises.through, index)
	}
}

func (w *world) onRecord(a *acceptor, m protocol.Message) {
	if w.trace != nil {
		w.logf("%s has on disk %s", a.name, show(m))
	}
	switch r := m.(type) {
	case protocol.Bindings:
		w.noteBindings(a, r.All)
	case protocol.SeatVote:
		w.onSeatVote(a, r)
	case protocol.SeriesRecord:
		w.noteListed(a, r.Series.ID, r.Series.Dropped)
		if marks := a.reaches[r.Series.ID]; len(marks) == 0 || marks[len(marks)-1].reach < r.Series.Reach {
			a.reaches[r.Series.ID] = append(marks, mark{r.Series.Reach, w.now})
		}
		if len(r.Series.Incarnations) > 0 && r.Series.ID.Group() == a.group.id {
			w.incarnations[r.Series.ID] = r.Series.Incarnations
			w.noteAbsence(r.Series)
		}
	case protocol.Phase2a:
		t, outcome := w.transaction(r.ID), r.Votes.Outcome()
		a.records, t.presumed = append(a.records, record{r.ID, w.now}), t.presumed || r.Votes.Why.Presumed
		if len(r.Votes.Services) > 0 {
			if !slices.EqualFunc(r.Votes.Services, t.Ops, func(name string, op protocol.Op) bool { return name == op.Service }) {
				w.violate("an id certifies its participants", "%s takes those of %v to be %v", a.name, t.ID, r.Votes.Services)
			}
		}
		if r.Ballot.IsZero() && outcome == protocol.Aborted {
			if a.group.even() {
				w.violate("one value in a ballot", "%s has accepted an abort of %v in ballot 0", a.name, t.ID)
			}
			if !t.wasVetoed && !t.exposed {
				w.violate("ballot 0 carries final votes", "%s has accepted an abort of %v, which no store has vetoed", a.name, t.ID)
			}
			// Only a veto puts it there, and nothing else is possible after one that is true and lasts.
			if t.vetoed.add(a, r.ID.Epoch.Series, r.Ballot) || !t.exposed && !w.mayBeRestored(t) {
				w.save(t, outcome)
			}
			return
		}
		key := keyOf(t.ballots, r.Ballot, w.mayHaveTwoValues(r.Ballot, t), func(o protocol.Outcome) bool { return o == outcome })
		if t.ballots[key] == nil {
			t.ballots[key] = &acceptance[protocol.Outcome]{value: outcome}
		}
		if t.ballots[key].value != outcome && (!t.exposed || a.group.even()) {
			w.violate("one value in a ballot", "%v has two in ballot %v", t.ID, r.Ballot)
		}
		if t.ballots[key].add(a, r.ID.Epoch.Series, r.Ballot) {
			w.save(t, outcome)
		}
		w.noteHolders(t, outcome, t.ballots[key].sound)
	case protocol.Close2a:
		c := w.closing(r.Epoch)
		c.exists, a.records = true, append(a.records, record{protocol.ID{Epoch: r.Epoch}, w.now})
		if r.List.Doubtful {
			c.doubtful = append(c.doubtful, r.List)
		}
		key := keyOf(c.ballots, r.Ballot, w.resumes && !a.group.even(), func(l []protocol.Digest) bool { return slices.Equal(l, r.List.Committed) })
		if c.ballots[key] == nil {
			c.ballots[key] = &acceptance[[]protocol.Digest]{value: r.List.Committed}
		}
		if !slices.Equal(c.ballots[key].value, r.List.Committed) {
			w.violate("one value in a ballot", "epoch %v has two lists in ballot %v", r.Epoch, r.Ballot)
		}
		if c.ballots[key].add(a, r.Epoch.Series, r.Ballot) {
			w.saveList(c, r.List.Committed)
		}
		for _, t := range c.transactions {
			w.noteHolders(t, listed(r.List.Committed, t), c.ballots[key].sound)
		}
		if a.group.onListAccepted != nil {
			a.group.onListAccepted(a, r)
		}
	case protocol.Closed:
		c, ok := w.closing(r.Epoch), false
		c.exists, a.records = true, append(a.records, record{protocol.ID{Epoch: r.Epoch}, w.now})
		for _, x := range c.ballots {
			ok = ok || x.wide && slices.Equal(x.value, r.List.Committed)
		}
		if !ok {
			w.violate("P2", "%s closed epoch %v with a list that some disk never held", a.name, r.Epoch)
		}
		w.saveList(c, r.List.Committed)
		w.noteListed(a, r.Epoch.Series, protocol.Only(r.Epoch.Number))
	}
}

func (w *world) noteListed(a *acceptor, s protocol.SeriesID, epochs protocol.Ranges) {
	if w.listed[s] == nil {
		w.listed[s] = new([protocol.MaxMembers]protocol.Ranges)
	}
	if s.Group() == a.group.id {
		w.listed[s][a.member] = w.listed[s][a.member].Plus(epochs)
	}
}

// onFloors checks that no service is told to forget a part before any majority can tell its outcome. A group that
// has retired may have had a member that never knew of the series, and its successor answers for it.
func (w *world) onFloors(from protocol.GroupID, m protocol.Floors) {
	for _, floor := range m.Below {
		have, size := 0, w.sizeOf(floor.Series.Group())
		for _, epochs := range w.listed[floor.Series][:size] {
			if epochs.NextGap(0) >= floor.Number {
				have++
			}
		}
		if floor.Series.Group() == from && have < quorum.WideSize(size) {
			w.violate("a floor follows a wide quorum's lists", "a floor is %v, and the members have had only %v on disk", floor, w.listed[floor.Series][:size])
		}
	}
}

func (w *world) noteHolders(t *transaction, outcome protocol.Outcome, sound uint16) {
	if h := (holders{outcome, sound}); bits.OnesCount16(sound) > w.sizeOf(t.ID.Epoch.Series.Group())/2 && !t.exposed && !slices.Contains(t.holders, h) {
		t.holders = append(t.holders, h)
		w.checkHolders(t)
	}
}

// checkHolders demands that an outcome which F+1 disks have accepted stands for as long as they all
// keep it. One that nobody has been told may be overturned, but only through a bad disk.
func (w *world) checkHolders(t *transaction) {
	series := t.ID.Epoch.Series
	for _, h := range t.holders {
		if t.saved == protocol.Undecided || t.saved == h.outcome {
			continue
		}
		kept := 0
		for _, a := range w.groups[series.Group()].members {
			if h.members&(1<<a.member) != 0 && a.soundIn(series) {
				kept++
			}
		}
		if kept > w.sizeOf(series.Group())/2 {
			w.violate("P2", "%v is saved as %v, though F+1 sound disks have accepted %v", t.ID, t.saved, h.outcome)
		}
	}
}

func (w *world) saveList(c *closing, list []protocol.Digest) {
	if !c.saved {
		c.saved, c.savedAt, c.list = true, w.now, list
	}
	for _, t := range c.transactions {
		w.save(t, listed(list, t))
	}
}

// tell checks what a client or a participant is told.
func (w *world) tell(who string, t *transaction, outcome protocol.Outcome) {
	if w.losesWrites && t.exposed {
		w.tellAfterLostWrites(who, t, outcome)
		return
	}
	if !w.tellable(t, outcome) {
		w.violate("P2", "%s is told that %v %v, which F+1 disks never held", who, t.ID, outcome)
	}
	w.save(t, outcome)
}

func (w *world) save(t *transaction, outcome protocol.Outcome) {
	for _, op := range t.Ops {
		if outcome == protocol.Committed && !t.votes[op.Service][1] && !(t.exposed && op.Service == w.stolen) {
			w.violate("P1", "%v committed, but %s never voted prepared", t.ID, op.Service)
		}
	}
	if w.mayHaveTwoOutcomes(t) {
		w.noteSecondOutcome(t, outcome)
		return
	}
	if outcome == protocol.Committed && len(t.Ops) == 0 && !t.exposed {
		w.violate("P1", "%v committed, but it is no transaction", t.ID)
	}
	if t.saved != protocol.Undecided && t.saved != outcome {
		w.violate("P1 and P2", "%v was saved as %v, and now as %v", t.ID, t.saved, outcome)
	}
	t.saved = outcome
	w.checkHolders(t)
}

func (w *world) onPrepare(part protocol.Part) {
	t := w.transaction(part.ID)
	if !slices.ContainsFunc(t.Ops, func(op protocol.Op) bool { return op.Service == part.Service }) || t.hostile && t.custody != shared {
		w.violate("credentials", "%s is asked to prepare %v, which nobody with the right has submitted", part.Service, t.ID)
	}
	if t.reached, t.preparedAt = true, w.now; t.custody == refused {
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
	if prepared && !t.exposed && t.saved != protocol.Aborted && (unsynced || !s.holds(part) && s.applied[part] == 0) {
		w.violate("a vote is durable", "%s votes prepared for %v, which its disk does not hold", part.Service, t.ID)
	}
}

// onHeardFromStore checks that what an honest participant says of a veto or a register is on its disk.
func (w *world) onHeardFromStore(m protocol.Message) {
	r := asReport(m)
	if r.State != protocol.PartVetoed && r.State != protocol.PartHeld || w.storeOf(r.Service).mayHaveLost(w.transaction(r.ID)) {
		return
	}
	part, s := protocol.Part{ID: r.ID, Service: r.Service}, w.storeOf(r.Service)
	if kept := s.durable(part); !s.belowFloor(part) && (r.State == protocol.PartVetoed && !kept.vetoed || kept.Max(r.Register) != kept.Register) {
		w.violate("a report is durable", "%s says %+v, and its disk has %+v", r.Service, r, kept)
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
	if outcome == protocol.Committed && !w.mayLack(s, t) && !s.holds(part) && s.applied[part] == 0 {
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
		w.lastAbort = max(w.lastAbort, t.mintedAt)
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
			s := w.storeOf(op.Service)
			committed, applied := t.saved == protocol.Committed, s.applied[part] == 1
			if !w.mayHaveTwoOutcomes(t) && committed != applied && (applied || !s.holds(part) && !w.mayLack(s, t)) {
				w.violate("applied once", "%v is %v, and %s applied it %d times", t.ID, t.saved, op.Service, s.applied[part])
			}
		}
	}
}
