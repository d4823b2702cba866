package wire

import "github.com/keelwright/keelwright/internal/spare"

// ListHot implements [spare.HotLister].
func (e *Encoder) ListHot(s *spare.HotSet) { spare.HotStart(s, e.c.buf) }
