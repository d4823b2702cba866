package sim

import (
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/paxos"
)

// FirstResumeSeed is the first seed in which a bad disk is an acceptor that is resumed from a snapshot of its memory. The
// snapshot is from the moment that it started, since only then does its state follow from its disk and its dice.
// No peer notices, so the group never catches up, and the same members stay the victims.
const FirstResumeSeed = 7_000_000_000

// A memory is all that decides how a boot begins, its incarnation included.
type memory struct {
	disk disk
	seed uint64
}

// seedBoot returns the seed for a boot's dice.
func (a *acceptor) seedBoot() uint64 {
	if a.resumed, a.toResume = a.toResume, false; a.resumed {
		a.disk = a.memory.disk.clone()
		return a.memory.seed
	}
	seed := a.w.rand.Uint64()
	if a.w.resumes {
		a.memory = memory{a.disk.clone(), seed}
	}
	return seed
}

func (a *acceptor) resumeFromSnapshot() {
	a.w.logf("FAULT %s will be resumed from a snapshot", a.name)
	a.toResume = a.memory.disk.fs != nil
}

// unnoticed hides from a resumed acceptor how far its peers have seen it get.
func (p *process) unnoticed(m protocol.Message) protocol.Message {
	a, _ := p.program.(*acceptor)
	hello, ok := m.(protocol.Hello)
	if !ok || a == nil || !a.resumed || len(hello.Seen) <= int(a.member) {
		return m
	}
	hello.Seen = slices.Clone(hello.Seen)
	hello.Seen[a.member].Index = 0
	return hello
}

// mayHaveTwoValues reports whether a resumed leader may propose both values in a ballot; see paxos/reuse.go.
func (w *world) mayHaveTwoValues(b protocol.Ballot, t *transaction) bool {
	return w.resumes && !w.groups[t.ID.Epoch.Series.Group()].even() && !b.IsZero() && (paxos.IsOpen(b) || t.wasVetoed || t.exposed)
}

// keyOf is where the acceptances of a value are counted. If its ballot may have several, each has a key of its own.
func keyOf[V any](ballots map[protocol.Ballot]*acceptance[V], b protocol.Ballot, several bool, isIt func(V) bool) protocol.Ballot {
	for several && ballots[b] != nil && !isIt(ballots[b].value) {
		b.Owner++
	}
	return b
}
