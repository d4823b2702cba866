package shard

import "sync"

// A Map is a caller's belief about who owns each slot of one service. It may be wrong, which costs only time.
// It is safe for concurrent use, and the zero value has every slot at the first shard.
type Map struct {
	mu          sync.RWMutex
	owners      [Slots + 1]uint16
	generations [Slots + 1]uint64
}

// Owner returns the shard to ask.
func (m *Map) Owner(slot Slot) int {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return int(m.owners[slot])
}

// Learn takes what a shard has said of one slot, and reports whether that changes whom to ask.
func (m *Map) Learn(from int, r Redirect) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.learn(from, r)
}

// LearnTable takes all that a shard knows.
func (m *Map) LearnTable(from int, t *Table) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for slot := Slot(1); slot <= Slots; slot++ {
		m.learn(from, Redirect{slot, t.Entries[slot].Owner, t.Entries[slot].Generation})
	}
}

// learn also believes an older generation from the supposed owner, since restores can take a generation back.
func (m *Map) learn(from int, r Redirect) bool {
	was := m.owners[r.Slot]
	if Later(r.Generation, m.generations[r.Slot]) || from == int(was) {
		m.owners[r.Slot], m.generations[r.Slot] = r.Owner, r.Generation
	}
	return m.owners[r.Slot] != was
}
