// Safety: a mistake in this file can give a wrong answer.

package acceptor

import (
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/identity"
)

// Only a mark takes a commit off our list. Where the service may not be able to ask us, we entrust the commit to other
// acceptors, and nothing that rests on that happens before their receipt:
//
//	a closing       waits, since it can choose a commit that we alone have, and its list does not say whose that is
//	a retirement    waits, since our machines are then switched off
//	a cut-off list  grows, until another member has seen a mark cover it

// pieceBytes is about the size of a piece. A session has one in flight.
const pieceBytes = 256 << 10

// A trustee is another acceptor's session, as far as this file goes.
type trustee struct {
	pieces      []protocol.Entrust // that it has yet to save
	piecesSaved uint64
	bequeathed  bool
	bequestEnd  uint64 // the last piece of that

	handed, handedWhole bool // it has bequeathed to us; see [protocol.Entrust]
	toldLayout          bool

	askedToCover map[string]bool // by us
	asksToCover  map[string]coverRequest
}

// A coverRequest is answered once a mark covers our position.
type coverRequest struct{ theirs, ours uint64 }

// An entrusted is how much of one epoch a member has been sent.
type entrusted struct {
	to              *session
	position, piece uint64
	bound           int // how many services had a store then
}

func (bd *binder) entrust(to *session, piece protocol.Entrust) {
	piece.Number = to.piecesSaved + uint64(len(to.pieces)) + 1
	if to.pieces = append(to.pieces, piece); len(to.pieces) == 1 {
		bd.net.Send(to.peer, piece)
	}
}

// entrustRecords ends with the given piece.
func (bd *binder) entrustRecords(to *session, records []protocol.Request, last protocol.Entrust) {
	size := 0
	for _, record := range records {
		if size += len(record.Service) + len(record.Body); size > pieceBytes {
			bd.entrust(to, protocol.Entrust{Commits: last.Commits})
			last.Commits, size = nil, len(record.Body)
		}
		last.Commits = append(last.Commits, record)
	}
	bd.entrust(to, last)
}

func (bd *binder) onEntrust(from *session, m protocol.Entrust) {
	bd.onPassedBindings(protocol.Bindings{All: m.Bindings})
	bd.onPassedMarks(protocol.Marks{All: m.Marks})
	bd.inherit(m.Commits)
	bd.learnServices(m.Services)
	if m.Last {
		from.handed, from.handedWhole = true, m.Whole
	}
	if m.Position > 0 {
		if from.asksToCover == nil {
			from.asksToCover = map[string]coverRequest{}
		}
		from.asksToCover[m.Service] = coverRequest{m.Position, bd.commitsOf(m.Service).Latest()}
		bd.answerCovered(m.Service, 0, "")
	}
	bd.log.onceSynced(func() { bd.net.Send(from.peer, protocol.Entrusted{Number: m.Number}) })
}

func (bd *binder) onEntrusted(from *session, m protocol.Entrusted) {
	if len(from.pieces) == 0 || m.Number != from.pieces[0].Number {
		return
	}
	if from.pieces, from.piecesSaved = slices.Delete(from.pieces, 0, 1), m.Number; len(from.pieces) > 0 {
		bd.net.Send(from.peer, from.pieces[0])
	}
}

// inherit leaves out what we list already. Members whose lists are overdue send them to each other again in every session.
func (bd *binder) inherit(records []protocol.Request) {
	for _, record := range records {
		mayBeNews := func(id protocol.ID) bool { return !bd.knowsInEpoch(protocol.Part{ID: id, Service: record.Service}) }
		news := identity.CommitsIn(record).Select(0, mayBeNews).Without(&bd.commitsOf(record.Service).Commits)
		for id := range news.All() {
			bd.notePassedOn(protocol.Part{ID: id, Service: record.Service})
		}
		for _, some := range news.Records(record.Service) {
			bd.writeCommits(some)
			bd.commitsOf(record.Service).Inherited = bd.log.written
		}
	}
}

// knowsInEpoch reports whether an open epoch shows that a commit is no news. Otherwise each round of a closing would
// multiply the lists.
func (bd *binder) knowsInEpoch(part protocol.Part) bool {
	e := bd.underWay.ledger.epoch(part.ID.Epoch)
	return e != nil && (e.HasAcceptedCommit(part.ID.Digest) || e.passedOn[part])
}

func (bd *binder) notePassedOn(part protocol.Part) {
	if e := bd.underWay.ledger.epoch(part.ID.Epoch); e != nil {
		if e.passedOn == nil {
			e.passedOn = map[protocol.Part]bool{}
		}
		e.passedOn[part] = true
	}
}

// records returns every store's commits up to a position, of those that are wanted.
func (bd *binder) records(position uint64, wanted func(protocol.ID) bool) (records []protocol.Request) {
	for _, name := range bd.listedUpTo(position) {
		if _, bound := bd.bindings[name]; bound {
			records = append(records, bd.commits[name].Select(position, wanted).Records(name)...)
		}
	}
	return records
}

// passOn gives some members the commits of an epoch that no mark covers, and returns those that have yet to save them.
// They may be sent neither our report nor our list. A service that is at work has none, since its marks have long covered them.
//
// A closer asks again until they are saved, and the epoch may gain commits meanwhile. A session loses nothing, so a member
// is sent each commit once, and no more until it has saved those. What waits for it is thus no longer than our lists.
func (bd *binder) passOn(e *epoch, to protocol.Members) (awaited protocol.Members) {
	if to == 1<<bd.cfg.Self || !bd.listsAnyOf(e) {
		return 0
	}
	if e.entrusted == nil {
		e.entrusted = make([]entrusted, bd.cfg.Size)
	}
	gathered := map[uint64][]protocol.Request{} // by the position that they follow
	for i := range protocol.Member(bd.cfg.Size) {
		m, sent := &bd.peers.members[i], &e.entrusted[i]
		if m.session == nil || !to.Has(i) {
			continue
		}
		if sent.to != m.session {
			*sent = entrusted{to: m.session}
		}
		if m.introduced && m.session.piecesSaved >= sent.piece && sent.position < e.listedUpTo {
			if sent.bound != len(bd.bindings) { // a service that had no store was left out
				sent.position, sent.bound = 0, len(bd.bindings)
			}
			if gathered[sent.position] == nil {
				gathered[sent.position] = bd.recordsOf(e, sent.position)
			}
			bd.entrustRecords(m.session, gathered[sent.position], protocol.Entrust{})
			sent.position, sent.piece = e.listedUpTo, m.session.piecesSaved+uint64(len(m.session.pieces))
		}
		if !m.introduced || m.session.piecesSaved < sent.piece {
			awaited.Add(i)
		}
	}
	return awaited
}

// recordsOf returns every store's commits of an epoch that came after a position.
func (bd *binder) recordsOf(e *epoch, after uint64) (records []protocol.Request) {
	for _, name := range bd.listedUpTo(e.listedUpTo) {
		if _, bound := bd.bindings[name]; bound {
			records = append(records, bd.commits[name].Of(e.name, after, e.listedUpTo).Records(name)...)
		}
	}
	return records
}

// listsAnyOf reports whether any store has a commit of an epoch. It first tries the one that had, so that a closer's
// repeats do not each read every list.
func (bd *binder) listsAnyOf(e *epoch) bool {
	has := func(name string) bool {
		_, bound := bd.bindings[name]
		return bound && bd.commits[name].HasAnyOf(e.name, e.listedUpTo)
	}
	if e.listedFor != "" && has(e.listedFor) {
		return true
	}
	names := bd.listedUpTo(e.listedUpTo)
	i := slices.IndexFunc(names, has)
	if i >= 0 {
		e.listedFor = names[i]
	}
	return i >= 0
}

// reviewList runs once a second. A list is bounded by refusing the service more work, and never by forgetting.
func (bd *binder) reviewList(name string) {
	commits := bd.commits[name]
	if _, bound := bd.bindings[name]; bound && commits != nil {
		commits.Age()
		bd.askToCover(name)
		if svc := bd.peers.services[name]; svc != nil {
			svc.uncovered = commits.IsFull()
		}
	}
}

// askToCover is for a list that grows, and that no mark covers, as when the service reaches only the other members.
func (bd *binder) askToCover(service string) {
	commits := bd.commitsOf(service)
	if !commits.IsOverdue() {
		return
	}
	for i := range bd.peers.members {
		m := &bd.peers.members[i]
		if to := m.session; to != nil && m.introduced && !to.askedToCover[service] {
			if to.askedToCover == nil {
				to.askedToCover = map[string]bool{}
			}
			to.askedToCover[service] = true
			bd.entrustRecords(to, commits.Records(service), protocol.Entrust{Service: service, Position: bd.log.written})
		}
	}
}

// answerCovered tells the members whose commits a mark has covered, together with ours up to a position.
func (bd *binder) answerCovered(service string, position uint64, doubted protocol.Epochs) {
	for i := range bd.peers.members {
		if to := bd.peers.members[i].session; to != nil {
			if request, asks := to.asksToCover[service]; asks && request.ours <= position {
				delete(to.asksToCover, service)
				bd.net.Send(to.peer, protocol.Covered{Service: service, Position: request.theirs, Doubted: doubted, Marks: slices.Clone(bd.boards[service])})
			}
		}
	}
}

func (bd *binder) onCovered(from *session, m protocol.Covered) {
	delete(from.askedToCover, m.Service)
	bd.onPassedMarks(protocol.Marks{All: m.Marks})
	bd.cover(m.Service, m.Position, m.Doubted)
}

// passLastCount follows the end of a session. Its last mark may have covered a commit here, and have reached nobody else.
// Or it may have been posted only to this group, as its home, which may retire.
func (bd *binder) passLastCount(s *session) {
	var marks []protocol.StoreMark
	for _, name := range s.Services {
		if m, found := bd.mark(name, s.post.Own.Writer); found && m.State >= protocol.Serving && (s.post.Covers > 0 || len(bd.layout.Groups) > 1) {
			marks = append(marks, m)
		}
	}
	bd.eachAcceptor(func(to *session) { bd.tellMarks(to, marks) })
}
