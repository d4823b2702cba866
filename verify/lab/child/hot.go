package child

import "github.com/keelwright/keelwright/internal/spare"

// ListHot implements [spare.HotLister], so that the lab's own records add as little as they can to a service's cost.
func (s *stock) ListHot(set *spare.HotSet) {
	s.mu.Lock()
	defer s.mu.Unlock()
	spare.HotFields(set, s, &s.locked)
	s.locked.ListHot(set)
	spare.HotMethods(set, s.store)
	spare.Hot(set, &s.child.recorder)
	spare.Hot(set, &s.child.busy)
	s.child.recorder.ListHot(set)
}
