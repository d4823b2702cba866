package steps

import "github.com/keelwright/keelwright/internal/protocol"

// OpenBy counts the work that has yet to be prepared or discarded, and whose first call had come by some time.
func (t *Table[W]) OpenBy(began protocol.Time) (n int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, e := range t.entries.All() {
		if e.opening != 0 && e.expires-Lease <= began {
			n++
		}
	}
	return n
}
