package protocol_test

import (
	"maps"
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/acceptor"
	"github.com/keelwright/keelwright/internal/protocol/participant"
	"github.com/keelwright/keelwright/internal/wire"
)

// A log is an acceptor's [protocol.Storage]. Records pass through their real encoding.
type log struct {
	records     [][]byte
	synced      int
	lists       map[protocol.Epoch]protocol.List
	spilled     map[protocol.Epoch]protocol.EpochRecord
	archiveLost bool
}

func newLog() *log {
	return &log{lists: map[protocol.Epoch]protocol.List{}, spilled: map[protocol.Epoch]protocol.EpochRecord{}}
}

func (l *log) Append(m protocol.Message) uint64 {
	var e wire.Encoder
	e.Add(m)
	l.records = append(l.records, e.Finish(nil))
	return uint64(len(l.records))
}

func (l *log) List(e protocol.Epoch) (protocol.List, bool) {
	list, ok := l.lists[e]
	return list, ok
}

func (l *log) PutList(e protocol.Epoch, list protocol.List) { l.lists[e] = list }

func (l *log) DropSpilled(e protocol.Epoch) { delete(l.spilled, e) }

func (l *log) Spill(r protocol.EpochRecord) { l.spilled[r.Epoch] = r }

func (l *log) Spilled(e protocol.Epoch) (protocol.EpochRecord, bool) {
	r, ok := l.spilled[e]
	return r, ok
}

func (l *log) DropLists(s protocol.SeriesID, r protocol.Range) {
	maps.DeleteFunc(l.lists, func(e protocol.Epoch, _ protocol.List) bool {
		return e.Series == s && r.From <= e.Number && e.Number < r.To
	})
}

func (l *log) sync() uint64 {
	l.synced = len(l.records)
	return uint64(l.synced)
}

func (l *log) losePower() { l.records = l.records[:l.synced] }

// trim forgets the records before an index. The rest keep their indexes.
func (l *log) trim(keepFrom uint64) { clear(l.records[:keepFrom-1]) }

func (l *log) clone() *log {
	return &log{records: slices.Clone(l.records[:l.synced]), synced: l.synced, lists: maps.Clone(l.lists), spilled: maps.Clone(l.spilled)}
}

func (l *log) replay(a *acceptor.Acceptor) {
	var d wire.Decoder
	for i, record := range l.records {
		if record == nil {
			continue
		}
		if err := d.Decode(record, func(m protocol.Message) { a.Replay(uint64(i+1), m) }); err != nil {
			panic(err)
		}
	}
}

// A store is one service's [protocol.Store]. It declines the payload "no".
type store struct {
	failures int  // how many of the next calls of Recover and Confirm fail
	down     bool // so does every other call

	owner         *process
	memory, disk  contents
	jobs, syncs   []func(*participant.Participant)
	slowFinish    bool // Finish takes effect, but does not return
	finishing     []func(*participant.Participant)
	slow          bool // no job returns
	cannotFinish  bool // Finish takes no effect, and does not return
	failsToFinish bool // Finish takes no effect, and says so
}

type contents struct {
	ignoresOutbid bool // as the shipped stores do; see keelwright.Register.Raise

	held, fence []protocol.Part
	floors      []protocol.Epoch
	applied     []protocol.Part
	vetoed      []protocol.Part
	records     map[protocol.Part]protocol.Record // the roster and register of each part ever held
}

func (c contents) clone() contents {
	return contents{c.ignoresOutbid, slices.Clone(c.held), slices.Clone(c.fence), slices.Clone(c.floors), slices.Clone(c.applied), slices.Clone(c.vetoed), maps.Clone(c.records)}
}

func (c contents) isBelowFloor(part protocol.Part) bool {
	return slices.ContainsFunc(c.floors, func(floor protocol.Epoch) bool {
		return floor.Series == part.ID.Epoch.Series && part.ID.Epoch.Number < floor.Number
	})
}

func (s *store) Prepare(part protocol.Part, payload []byte, roster protocol.Roster, _ uint64, _ *protocol.Span, _ string) {
	var no *protocol.Why
	switch w := s.owner.world; {
	case s.down:
		no = &protocol.Why{Cause: protocol.Failed}
		w.note("%s fails to prepare %s", part.Service, w.names[part.ID])
	case slices.Contains(s.memory.held, part), slices.Contains(s.memory.fence, part):
	case s.memory.isBelowFloor(part):
		no = &protocol.Why{Cause: protocol.Stale}
		w.note("%s finds %s below its floor", part.Service, w.names[part.ID])
	case slices.Contains(s.memory.vetoed, part):
		no = &protocol.Why{Cause: protocol.Abandoned}
	case string(payload) == "no":
		no = &protocol.Why{Cause: protocol.Declined}
	default:
		s.memory.held = append(s.memory.held, part)
		s.memory.setRecord(part, roster, protocol.Register{})
		w.note("%s takes locks for %s", part.Service, w.names[part.ID])
	}
	s.jobs = append(s.jobs, func(p *participant.Participant) { p.Prepared(s.owner.world.now, part, no) })
}

func (c *contents) setRecord(part protocol.Part, roster protocol.Roster, raise protocol.Register) protocol.Record {
	if c.records == nil {
		c.records = map[protocol.Part]protocol.Record{}
	}
	if c.ignoresOutbid && raise.Accepted.Less(c.records[part].Register.Promised) {
		raise = protocol.Register{Promised: raise.Promised}
	}
	c.records[part] = protocol.Record{State: protocol.PartHeld, Roster: roster, Register: c.records[part].Register.Max(raise)}
	return c.records[part]
}

func (s *store) Recover(part protocol.Part, raise protocol.Register) {
	var r protocol.Record
	ok := s.works()
	switch c := &s.memory; {
	case !ok:
	case slices.Contains(c.held, part):
		r = c.setRecord(part, c.records[part].Roster, raise)
	case slices.Contains(c.fence, part):
		r.State = protocol.PartCommitted
	case c.isBelowFloor(part):
		r.State = protocol.PartForgotten
	default:
		r.State, c.vetoed = protocol.PartVetoed, append(c.vetoed, part)
	}
	s.jobs = append(s.jobs, func(p *participant.Participant) { p.Recovered(s.owner.world.now, part, r, ok) })
}

func (s *store) Confirm(part protocol.Part) {
	applied, ok := slices.Contains(s.memory.applied, part), s.works() && !slices.Contains(s.memory.held, part)
	s.jobs = append(s.jobs, func(p *participant.Participant) { p.Confirmed(s.owner.world.now, part, applied, ok) })
}

func (s *store) works() bool {
	if s.failures == 0 {
		return !s.down
	}
	s.failures--
	return false
}

func (s *store) Interrupt(protocol.Part) {}

func (s *store) Finish(part protocol.Part, outcome protocol.Outcome) {
	if s.cannotFinish {
		return
	}
	w := s.owner.world
	if s.failsToFinish || s.down {
		s.jobs = append(s.jobs, func(p *participant.Participant) { p.Finished(w.now, part, false) })
		return
	}
	if i := slices.Index(s.memory.held, part); i >= 0 {
		s.memory.held = slices.Delete(s.memory.held, i, i+1)
		if outcome == protocol.Committed {
			s.memory.fence, s.memory.applied = append(s.memory.fence, part), append(s.memory.applied, part)
			w.note("%s applies %s", part.Service, w.names[part.ID])
		} else {
			w.note("%s discards %s", part.Service, w.names[part.ID])
		}
	}
	s.finishing = append(s.finishing, func(p *participant.Participant) { p.Finished(w.now, part, true) })
}

// Sync covers only the calls that have returned, which is all that a store promises.
func (s *store) Sync() {
	covered := s.memory.clone()
	if s.slowFinish && len(s.finishing) > 0 {
		covered = s.disk
	}
	s.syncs = append(s.syncs, func(p *participant.Participant) {
		s.disk = covered
		p.Synced(s.owner.world.now)
	})
}

func (s *store) Review(floors []protocol.Epoch) {
	s.memory.floors = append(s.memory.floors, floors...)
	s.memory.fence = slices.DeleteFunc(s.memory.fence, s.memory.isBelowFloor)
	held, ok := slices.Clone(s.memory.held), !s.down
	s.jobs = append(s.jobs, func(p *participant.Participant) { p.Reviewed(s.owner.world.now, held, ok) })
}

// work reports the jobs that are done, and whether there were any.
func (s *store) work() bool {
	if s.slow {
		return false
	}
	done := s.jobs
	if s.jobs = nil; !s.slowFinish {
		done, s.finishing = append(done, s.finishing...), nil
	}
	if !s.owner.stalled {
		done, s.syncs = append(done, s.syncs...), nil
	}
	for _, report := range done {
		report(s.owner.machine.(*participant.Participant))
	}
	return len(done) > 0
}

func (s *store) losePower() {
	*s = store{owner: s.owner, memory: s.disk.clone(), disk: s.disk}
}
