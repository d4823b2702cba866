package sqlstore

import (
	"sync"

	"github.com/keelwright/keelwright"
)

// WaitDie lets a part wait for a row only if it has a higher priority than the holder (Rosenkrantz,
// Stearns and Lewis, 1978). The database does not say who that is, so the part must outrank every one
// that this replica has begun and not finished. The zero value is ready.
type WaitDie struct{ parts sync.Map }

// Begin notes a part, and reports whether it may wait.
func (w *WaitDie) Begin(req keelwright.Request) (mayWait bool) {
	w.parts.Store(req.Part, req.Priority)
	for _, priority := range w.parts.Range {
		if priority.(uint64) > req.Priority {
			return false
		}
	}
	return true
}

// End is for a part that has been finished. A vote of no is followed by an abort, so that covers it too.
func (w *WaitDie) End(part keelwright.Part) { w.parts.Delete(part) }
