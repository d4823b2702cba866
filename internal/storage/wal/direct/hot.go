package direct

import "github.com/keelwright/keelwright/internal/spare"

// ListHot implements [spare.HotLister]. It must not be called during WriteDurably.
func (f *file) ListHot(s *spare.HotSet) {
	if spare.Hot(s, f); f.writer != nil {
		f.writer.ListHot(s)
	}
}
