// Progress: a mistake in this file can only cost time.

package acceptor

import (
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
)

// Most of a coordinator's time is spent waiting for memory: a vote leads to its coordination and that to its parts, and
// each is out of the cache by the time that the vote comes. A handler takes those misses one after another. A short loop that
// takes one step for each of many messages has a dozen under way at once. journal/link-shards.md has the measurements.

// A prefetcher has the steps' results, in memory that it reuses.
type prefetcher struct {
	ids           []protocol.ID
	ops           [][]protocol.Op
	coordinations []*coordination
	services      []*service
	sum           int // of whatever was read, so that the compiler keeps the reads
}

// Prefetch reads the state that some messages are about to need. It changes nothing, and need not be called.
func (a *Acceptor) Prefetch(messages []protocol.Message) {
	pf, sum := &a.prefetcher, 0
	for _, m := range messages {
		switch m := m.(type) {
		case protocol.Vote:
			pf.ids, sum = append(pf.ids, m.ID), sum+len(m.Result)
		case protocol.Phase2b:
			pf.ids = append(pf.ids, m.ID)
		case protocol.Submit:
			pf.ops = append(pf.ops, m.Ops)
		}
	}
	for _, id := range pf.ids {
		if c := a.underWay.find(id); c != nil {
			pf.coordinations = append(pf.coordinations, c)
		}
	}
	for _, c := range pf.coordinations { // a field in each of its cache lines
		sum += int(c.Due()) + len(c.watchers) + len(c.parts) + int(c.deferred) + c.bytes + c.weight + int(c.Prepared()) +
			int(c.Ballot().Round) + int(c.askedAt) + int(c.forced) + int(c.refusedBy)
	}
	for _, c := range pf.coordinations {
		for i := range c.parts {
			sum += len(c.parts[i].Service) + int(c.parts[i].askedAt)
		}
	}
	for _, ops := range pf.ops {
		for i := range ops {
			if payload := ops[i].Payload; len(payload) > 0 {
				sum += int(payload[0])
			}
		}
	}
	for _, ops := range pf.ops {
		for i := range ops {
			if svc := a.peers.services[ops[i].Service]; svc != nil {
				pf.services = append(pf.services, svc)
			}
		}
	}
	for _, svc := range pf.services {
		sum += len(svc.sessions) + svc.limit.Max + int(svc.latency) + svc.keptLists
	}
	for _, svc := range pf.services {
		if len(svc.sessions) > 0 {
			sum += int(svc.sessions[0].peer)
		}
	}
	*pf = prefetcher{pf.ids[:0], slices.Delete(pf.ops, 0, len(pf.ops)), slices.Delete(pf.coordinations, 0, len(pf.coordinations)), pf.services[:0], sum}
}
