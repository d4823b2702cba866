package protocol

import (
	"slices"
	"time"
)

// A tally is who has answered in one phase of one ballot. A member counts once, however many
// of its boots answer.
type tally struct {
	heard  members
	seated members // answered by the very boot that the series names
	intact members // answered by a later boot, not known to have lost anything since that one
	lastAt Time    // when the latest of them answered
}

// answerWait is how long a bare majority waits for a member that seems well. One that keeps
// restarting, or keeps losing its link, can seem well for ever and never answer.
const answerWait = 500 * time.Millisecond

func (a *Acceptor) count(t *tally, s *series, from Member) {
	t.heard.add(from)
	t.lastAt = a.now
	switch m := &a.group[from]; {
	case m.Boot == s.Seats[from]:
		t.seated.add(from)
	case m.descendsFrom(s.Seats[from]):
		t.intact.add(from)
	}
}

// isQuorum is the one rule for every phase of every ballot. Any two quorums share a member that
// remembers, even if one disk has silently gone back in time:
//
//   - F+1 seated boots. A running process forgets nothing, so two such sets meet as in plain Paxos.
//   - F+2 members. These meet any other quorum in two members, and only one of them can be bad.
//     Members known to be bad therefore count as one.
//   - With fewer than F+2 to be had, F+1 that are seated or vouched for. Progress with a bare
//     majority needs a restarted member's disk, and nothing can prove it whole; see disk.go.
//     The strict setting waits instead.
//
// Applying the rule to phase 1 alone would not do: a forgotten promise breaks phase 2.
func (a *Acceptor) isQuorum(t tally, s *series) bool {
	majority := a.cfg.Size/2 + 1
	seated := t.seated.count()
	if seated >= majority {
		return true
	}
	var restarted, vouched, bad int
	for i := range Member(a.cfg.Size) {
		switch m := &a.group[i]; {
		case !t.heard.has(i) || t.seated.has(i):
		case t.intact.has(i) && m.descendsFrom(s.Seats[i]):
			restarted++
			if m.Vouched {
				vouched++
			}
		default:
			bad = 1
		}
	}
	if seated+restarted+bad > majority {
		a.stats.WideQuorums++
		return true
	}
	if seated+vouched >= majority && !a.cfg.Strict && a.noMoreToBeHad(t) {
		a.stats.TrustedQuorums++
		return true
	}
	return false
}

// noMoreToBeHad reports whether it is no use waiting for F+2 answers. A wait in vain is remembered
// for a while, or every phase of every ballot would repeat it, and rivals would outbid them all.
func (a *Acceptor) noMoreToBeHad(t tally) bool {
	d := &a.disk
	if t.lastAt+answerWait <= a.now && d.narrowUntil <= a.now {
		d.narrowUntil = a.now + witnessWait
	}
	return a.now-d.wideAt >= witnessWait || a.now < d.narrowUntil
}

// canDecideIn reports false if our majority rests on a member whose disk does not count in a
// series: it was lost since the series opened, or has restarted and may yet be contradicted, or the
// setting is strict. Locks taken there would wait for an absent member, while a newer series could decide.
func (a *Acceptor) canDecideIn(s *series) bool {
	var seated, vouched, sound, bad int
	for i := range Member(a.cfg.Size) {
		switch {
		case !a.reachable(i) && !a.reachedJustNow(i):
		case a.lost(i, s):
			bad = 1
		case a.group[i].Boot == s.Seats[i]:
			seated++
			fallthrough
		case a.group[i].Vouched:
			vouched++
			fallthrough
		default:
			sound++
		}
	}
	f := a.cfg.Size / 2
	return seated > f || sound+bad > f+1 || vouched > f && !a.cfg.Strict
}

// reachedJustNow reports whether a member fell silent so recently that we are still serving on the
// strength of it.
func (a *Acceptor) reachedJustNow(i Member) bool {
	m := &a.group[i]
	return m.session != nil && m.introduced && a.now-m.session.suspectSince < isolationWait
}

// hadMajorityJustNow reports whether our majority has only fallen silent, and only just. A member
// whose session has ended is known to be gone, so it gets no such benefit of the doubt.
func (a *Acceptor) hadMajorityJustNow() bool {
	set := a.reachableMembers()
	for i := range Member(a.cfg.Size) {
		if a.reachedJustNow(i) {
			set.add(i)
		}
	}
	return a.now-a.majorityAt < isolationWait && a.isMajority(set)
}

// reviewGroup notes when F+2 members could last have answered, which is when there was no need
// to trust anybody's disk.
func (a *Acceptor) reviewGroup() {
	var good, bad int
	for i := range Member(a.cfg.Size) {
		switch m := &a.group[i]; {
		case !a.reachable(i) || m.Stalled:
		case a.lostOpenEpochs(i):
			bad = 1
		default:
			good++
		}
	}
	if good+bad > a.cfg.Size/2+1 {
		a.disk.wideAt = a.now
	}
}

// lostOpenEpochs reports whether a member's disk is known to be bad for an epoch still open.
// A ruined series does not count: its epochs are open for good, and no quorum is sought in them.
func (a *Acceptor) lostOpenEpochs(i Member) bool {
	return slices.ContainsFunc(a.live, func(s *series) bool { return len(s.open) > 0 && a.lost(i, s) && !a.ruined(s) })
}

// lost reports whether a member is known to have lost writes since a series opened.
func (a *Acceptor) lost(i Member, s *series) bool {
	m := &a.group[i]
	return m.Boot != 0 && m.Boot != s.Seats[i] && !m.descendsFrom(s.Seats[i])
}

// survivors is the members of which that is not known.
func (a *Acceptor) survivors(s *series) (set members) {
	for i := range Member(a.cfg.Size) {
		if !a.lost(i, s) {
			set.add(i)
		}
	}
	return set
}

// ruined reports whether a series has lost a majority of its disks; see operator.go.
func (a *Acceptor) ruined(s *series) bool { return !a.isMajority(a.survivors(s)) }
