package steps

import "github.com/keelwright/keelwright/internal/spare"

// ListHot implements [spare.HotLister].
func (t *Table[W]) ListHot(s *spare.HotSet) {
	t.mu.Lock()
	defer t.mu.Unlock()
	spare.HotFields(s, t, &t.entries)
	t.entries.ListHot(s)
	spare.Hot(s, t.latest)
	spare.HotStart(s, t.ended.newer.slots)
	spare.HotStart(s, t.ended.older.slots)
}

// ListHot implements [spare.HotLister], with one of the rooms.
func (rs *Rooms) ListHot(s *spare.HotSet) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	spare.Hot(s, rs)
	for _, r := range rs.byService.All() {
		spare.Hot(s, r)
		break
	}
}
