// Safety: a mistake in this file can give a wrong answer.

package acceptor

import (
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
)

// While an operator has services paused, we admit no transaction for them, and count each commit of theirs that we accept
// all the same. No outcome depends on this, but what the operator is told does; see package ops/pause.

// pauses are kept only in memory. The operator notices that one was lost.
type pauses struct {
	all       []pause
	version   uint64 // of the last notice to the clients
	noticeDue protocol.Time
}

type pause struct {
	protocol.PauseOrder
	protocol.PauseStamp
	until protocol.Time
}

// maxPauses bounds the pauses at one time. An order for another is not answered.
const maxPauses = 64

func (p *pause) covers(name string) bool {
	_, found := slices.BinarySearch(p.Services, protocol.WholeService(name))
	return found
}

func (p *pause) coversPart(x part) bool { return p.covers(x.Service) }

// among returns a paused service that has one of the parts, or "".
func (ps *pauses) among(parts []part) string {
	for i := range ps.all {
		if at := slices.IndexFunc(parts, ps.all[i].coversPart); at >= 0 {
			return parts[at].Service
		}
	}
	return ""
}

// countForPauses takes each record before it is applied.
func (lg *ledger) countForPauses(record protocol.Message) {
	for i := range lg.pauses.all {
		if p := &lg.pauses.all[i]; lg.mayCommitFor(p, record) {
			p.Commits++
		}
	}
}

func (lg *ledger) mayCommitFor(p *pause, record protocol.Message) bool {
	switch m := record.(type) {
	case protocol.Phase2a:
		return m.Votes.Outcome() == protocol.Committed && (len(m.Votes.Services) == 0 || slices.ContainsFunc(m.Votes.Services, p.covers))
	case protocol.Close2a:
		// A closing can choose a commit that one member alone had accepted, and its list does not say whose that is.
		e := lg.epoch(m.Epoch)
		return slices.ContainsFunc(m.List.Services, p.covers) && slices.ContainsFunc(m.List.Committed, func(d protocol.Digest) bool {
			if e.HasAcceptedCommit(d) {
				return false
			}
			chosen, _ := e.Outcome(d)
			return chosen != protocol.Committed
		})
	}
	return false
}

// isPausing reports whether an operator has given an order in this session, which may then ask services what they hold.
func (s *session) isPausing() bool { return s.pauseSerial > 0 }

func (a *Acceptor) onPauseOrder(from *session, m protocol.PauseOrder) {
	p := pause{PauseOrder: m, until: a.now + protocol.PauseLease}
	if p.Serial < from.pauseSerial {
		return
	}
	from.pauseSerial = p.Serial
	p.Services = slices.Sorted(slices.Values(p.Services))
	ps := &a.pauses
	switch i := slices.IndexFunc(ps.all, func(x pause) bool { return x.ID == p.ID }); {
	case i >= 0 && p.Hold:
		ps.all[i].until, p.PauseStamp = p.until, ps.all[i].PauseStamp
	case i >= 0:
		ps.all, ps.noticeDue = slices.Delete(ps.all, i, i+1), 0
	case p.Hold && len(ps.all) == maxPauses:
		return
	case p.Hold:
		p.Began = a.cfg.Rand.Uint64() | 1
		ps.all, ps.noticeDue = append(ps.all, p), 0
	}
	if a.now >= ps.noticeDue {
		a.announcePauses()
	}

	report := protocol.PauseReport{Tag: m.Tag, PauseStamp: p.PauseStamp, Layout: a.layout}
	for _, c := range a.underWay.Scheduled() {
		if slices.ContainsFunc(c.parts, p.coversPart) {
			report.UnderWay++
		}
	}
	for name := range a.binder.bindings {
		if p.covers(name) {
			report.Stores = append(report.Stores, name)
		}
	}
	slices.Sort(report.Stores) // so that a run can be repeated
	report.Gone = slices.DeleteFunc(a.goneStores(), func(name string) bool { return !p.covers(name) })
	a.net.Send(from.peer, report)
}

// goneStores returns the names that are bound to a store, but whose service has been revoked or has never connected.
func (a *Acceptor) goneStores() (names []string) {
	for name := range a.binder.bindings {
		if a.cfg.Gone != nil && a.cfg.Gone(name) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// expirePauses ends those whose operators have gone. It repeats the notice until then, or the callers would try again and again.
func (a *Acceptor) expirePauses() {
	before := len(a.pauses.all)
	a.pauses.all = slices.DeleteFunc(a.pauses.all, func(p pause) bool { return a.now >= p.until })
	if len(a.pauses.all) < before || before > 0 && a.now >= a.pauses.noticeDue {
		a.announcePauses()
	}
}

// announcePauses has the clients hold back the calls that we would never see.
func (a *Acceptor) announcePauses() {
	a.pauses.version++
	a.pauses.noticeDue = a.now + protocol.PauseNoticeInterval
	for _, s := range a.peers.subscribers {
		a.tellOfPauses(s)
	}
}

func (a *Acceptor) tellOfPauses(s *session) {
	if s.Role != protocol.RoleClient {
		return
	}
	notice := protocol.PauseNotice{Version: a.pauses.version}
	for _, p := range a.pauses.all {
		notice.Services = append(notice.Services, p.Services...)
	}
	notice.Services = slices.DeleteFunc(notice.Services, func(name string) bool { return !s.mayAddress(name) })
	a.net.Send(s.peer, notice)
}
