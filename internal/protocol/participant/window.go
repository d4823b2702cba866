// Progress: a mistake in this file can only cost time.

package participant

import (
	"github.com/keelwright/keelwright/internal/fewmap"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/flow"
)

// A coordinator's limit ends at the vote, and coordinators do not share their limits. So only the process can see to it that
// its store is given no more than it can finish in time. It bounds two things; journal/a-window-at-the-store.md says why these.
//
//   - The prepares that an outcome might have to wait behind. One that a later call has overtaken is in no queue: its handler is slow.
//   - The parts whose outcomes the store has to apply, now or in a moment.
//
// A Prepare that finds no room waits in line, where it holds no lock here. To the protocol that is a message that was delayed.

// noRoom is the reason for the vote on a Prepare that has waited in vain.
const noRoom = "its store has all the work that it can finish in time"

type window struct {
	// HasWork says whether a Prepare is for work that holds locks already, and so must not wait. By default none is.
	HasWork func(protocol.Prepare) bool

	prepares      flow.Allowance
	begun, passed int // prepares are numbered, and those up to passed have returned or been overtaken

	outcomes    flow.Allowance
	parts       [applying + 1]int       // by load
	byClient    fewmap.Map[string, int] // the parts that count, if their transactions have steps or keys
	lateSince   protocol.Time           // 0 unless the last outcome was applied late
	behindUntil protocol.Time

	line                   []waitingPrepare
	inLine                 map[protocol.ID]waitingTransaction
	refused                map[protocol.ID]bool // those that have had a vote of busy, and no outcome yet
	answeredAt             protocol.Time        // the store's last answer
	preparedAt             protocol.Time        // its last that was a yes
	workedAt, workingSince protocol.Time        // its last that shortened a queue, and the first of those since a pause
}

// A load is how a part counts in the window.
type load uint8

const (
	exempt   load = iota // it waits for something that may never come, and must not keep other work out
	handling             // its handler runs
	deciding             // its outcome is expected soon
	applying
)

type waitingPrepare struct {
	protocol.Prepare
	from  protocol.AcceptorID
	since protocol.Time
}

type waitingTransaction struct {
	prepares int
	aborted  bool
}

func newWindow() window {
	return window{
		HasWork:  func(protocol.Prepare) bool { return false },
		prepares: flow.NewAllowance(prepareBurst, prepareBurst, flow.MaxQueueTime),
		outcomes: flow.NewAllowance(firstOutcomes, outcomeBurst, outcomeHorizon),
		refused:  map[protocol.ID]bool{},
		inLine:   map[protocol.ID]waitingTransaction{},
	}
}

// count changes how a part counts.
func (p *Participant) count(s *localPart, as load) {
	p.outcomes.Advance(p.Now, p.parts[applying])
	p.parts[s.load]--
	p.parts[as]++
	if s.client != "" && (s.load == exempt) != (as == exempt) {
		if parts := p.byClient.Get(s.client); as != exempt {
			p.byClient.Set(s.client, parts+1)
		} else if parts > 1 {
			p.byClient.Set(s.client, parts-1)
		} else {
			p.byClient.Delete(s.client)
		}
	}
	s.load, s.loadSince = as, p.Now
}

// exemptOverdue stops counting the parts of a transaction that something other than the store's queue holds up.
func (p *Participant) exemptOverdue(tx *transaction) {
	for _, s := range tx.parts {
		if waited := p.Now - s.loadSince; waited >= flow.LockTime || s.load == deciding && waited >= flow.AskInterval/2 {
			p.count(s, exempt)
		}
	}
}

// notePrepareBegun numbers a Prepare. One that could pass the line takes no number, or enough of them would stop the line for good.
func (p *Participant) notePrepareBegun(s *localPart, m protocol.Prepare) {
	if p.prepares.Advance(p.Now, p.begun-p.passed); !p.HasWork(m) {
		p.begun++
	}
	p.count(s, exempt)
	s.follows, s.client = p.begun, m.Client
	p.count(s, handling)
}

// notePrepareEnded follows a Prepare. A refusal may have come without any wait, so it overtakes nothing.
func (p *Participant) notePrepareEnded(s *localPart, prepared bool) {
	if p.count(s, deciding); prepared {
		p.preparedAt = p.Now
		p.noteAnswer(s.follows)
	} else {
		p.noteAnswer(min(s.follows, p.passed+1))
	}
}

// noteAnswer follows the return of a call that was made after so many prepares.
func (p *Participant) noteAnswer(follows int) {
	if follows > p.passed || p.parts[applying] > flow.LeastInFlight {
		if p.Now >= p.workedAt+flow.MaxQueueTime {
			p.workingSince = p.Now
		}
		p.workedAt = p.Now
	}
	p.answeredAt = p.Now
	p.overtake(follows)
}

func (p *Participant) overtake(follows int) {
	if follows > p.passed {
		p.prepares.Advance(p.Now, p.begun-p.passed)
		p.prepares.Done(follows-p.passed, p.begun-p.passed)
		p.passed = follows
	}
}

// noteOutcomeApplied follows a Finish that has succeeded. After a stall the late ones come all at once, and in a queue they keep coming.
func (p *Participant) noteOutcomeApplied(s *localPart) {
	switch {
	case p.Now-s.loadSince < flow.CongestedAfter, !p.outcomes.Tested(p.parts[applying]):
		p.lateSince = 0
	case p.lateSince == 0:
		p.lateSince = p.Now
	case p.Now >= p.lateSince+flow.MaxQueueTime:
		p.behindUntil = p.Now + flow.LockTime
	}
	p.noteAnswer(s.follows)
	p.outcomes.Advance(p.Now, p.parts[applying])
	p.outcomes.Done(1, p.parts[handling]+p.parts[deciding]+p.parts[applying])
}

// Crowding returns the clients that must open no work for now, since it would pass the line. If the store is overloaded, those
// are the ones that have an equal share of it. One share is left for the line.
func (p *Participant) Crowding() (clients []string) {
	if p.overloaded() {
		for client, parts := range p.byClient.All() {
			if parts > p.outcomes.Max()/(p.byClient.Len()+1) {
				clients = append(clients, client)
			}
		}
	}
	return clients
}

// overloaded reports whether outcomes have been queueing in the store, and it has all that it can apply in time.
func (p *Participant) overloaded() bool {
	return p.Now < p.behindUntil && p.parts[handling]+p.parts[deciding]+p.parts[applying] >= p.outcomes.Max()
}

func (p *Participant) hasRoom() bool {
	p.prepares.Advance(p.Now, p.begun-p.passed)
	p.outcomes.Advance(p.Now, p.parts[applying])
	queued := p.begun - p.passed
	coming := queued
	if p.Now < p.behindUntil || p.parts[applying] > max(flow.LeastInFlight, p.parts[handling]/8) {
		coming = p.parts[handling] // slow handlers count only if outcomes are slow too
	}
	return queued < p.prepares.Max() && coming+p.parts[deciding]+p.parts[applying] < p.outcomes.Max()
}

// onPrepare takes a Prepare up, or puts it in line.
func (p *Participant) onPrepare(from protocol.AcceptorID, m protocol.Prepare) {
	switch {
	case from.Group() != m.ID.Epoch.Series.Group():
	case len(p.line) == 0 && p.hasRoom(), !p.MayBegin(), !p.needsRoom(m):
		p.takeUp(from, m, 0)
	case len(p.line) >= maxPending:
		p.voteBusy(from, m)
	default:
		p.line = append(p.line, waitingPrepare{m, from, p.Now})
		p.inLine[m.ID] = waitingTransaction{prepares: p.inLine[m.ID].prepares + 1}
	}
}

// needsRoom reports whether a Prepare is new work. A transaction that has a part here already is not kept waiting with its locks.
func (p *Participant) needsRoom(m protocol.Prepare) bool {
	return !p.leaving && p.pending.Get(m.ID) == nil && !p.HasWork(m)
}

func (p *Participant) voteBusy(to protocol.AcceptorID, m protocol.Prepare) {
	if len(p.refused) >= maxPending {
		clear(p.refused)
	}
	p.refused[m.ID] = true
	p.Send(to, protocol.Vote{ID: m.ID, Service: m.Op.Service, Cause: protocol.Busy, Reason: noRoom})
}

// serveLine takes up the prepares that there is room for, refuses those that have waited too long, and returns when to look again.
func (p *Participant) serveLine() protocol.Time {
	for len(p.line) > 0 {
		first := p.line[0]
		tx := p.inLine[first.ID]
		switch refuseAt := p.lineDeadline(first.since); {
		case tx.aborted:
		case p.MayBegin() && (p.hasRoom() || !p.needsRoom(first.Prepare)):
			p.takeUp(first.from, first.Prepare, p.Now-first.since)
		case p.Now >= refuseAt:
			p.voteBusy(first.from, first.Prepare)
		case p.Now >= p.slowHandlersFrom():
			p.overtake(p.begun)
			continue
		default:
			return min(refuseAt, p.slowHandlersFrom())
		}
		if tx.prepares--; tx.prepares > 0 {
			p.inLine[first.ID] = tx
		} else {
			delete(p.inLine, first.ID)
		}
		p.line[0], p.line = waitingPrepare{}, p.line[1:]
	}
	return protocol.Never
}

// keptOut reports whether a transaction's Prepare waits, or has been refused. It is no invention, and other services hold locks for it.
func (p *Participant) keptOut(id protocol.ID) bool { return p.inLine[id].prepares > 0 || p.refused[id] }

// dropFromLine follows an abort.
func (p *Participant) dropFromLine(id protocol.ID) {
	delete(p.refused, id)
	if tx, waits := p.inLine[id]; waits {
		p.inLine[id] = waitingTransaction{tx.prepares, true}
	}
}

// lineDeadline is when a Prepare is refused. A stall should cost only time, so the wait counts while the store works through a queue.
func (p *Participant) lineDeadline(since protocol.Time) protocol.Time {
	last := since + longestInLine
	if p.Now >= p.workedAt+flow.MaxQueueTime {
		return last
	}
	return min(max(since, p.workingSince)+lineWait, last)
}

// slowHandlersFrom is when the queued prepares count as slow handlers. A queue would keep answering, or stall with outcomes in it.
func (p *Participant) slowHandlersFrom() protocol.Time {
	if p.begun == p.passed || p.parts[applying] > fewOutcomes {
		return protocol.Never
	}
	return max(p.answeredAt, p.line[0].since) + queueSilence
}
