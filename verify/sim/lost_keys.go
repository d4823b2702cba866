package sim

import (
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
)

// Where stores claim their names, half of the transactions are taken to claim a key in each. If a store loses such a part and
// then calls keys free, that transaction must never commit.

const (
	lostKeysFreed        = "rival.LostKeysFreed"
	listedForCoordinator = "rival.ListedForCoordinator"
	listingsRefused      = "rival.ListingsRefused"
)

func hasKey(id protocol.ID) bool { return id.Digest[0]%2 == 0 }

type lostKey struct {
	protocol.Part
	word  uint64 // the operator's latest at the time. A later one gives the key up
	freed bool
}

func (s *store) noteLostKeys(b backup) {
	if !s.w.claims || s.w.uncounted || s.servedIn <= s.word {
		return
	}
	for _, h := range s.held {
		if hasKey(h.ID) && !slices.ContainsFunc(b.held, func(kept hold) bool { return kept.Part == h.Part }) {
			s.lostKeys = append(s.lostKeys, lostKey{Part: h.Part, word: s.word})
		}
	}
}

func (p *participant) checkLostKeys() {
	s := p.store
	s.lostKeys = slices.DeleteFunc(s.lostKeys, func(k lostKey) bool {
		preparedAgain := s.holds(k.Part) || s.applied[k.Part] > 0
		return preparedAgain || slices.ContainsFunc(s.replicas, func(r *participant) bool { return r.word > k.word })
	})
	for i := range s.lostKeys {
		k := &s.lostKeys[i]
		if !k.freed && p.machine.HasEveryKey() {
			k.freed = true
			p.w.count(lostKeysFreed)
		}
		if k.freed && p.w.byID[k.ID].saved == protocol.Committed {
			p.w.violate("one commit for each key", "%s has lost %v, which has committed, and has called its key free", p.name, k.ID)
		}
	}
}
