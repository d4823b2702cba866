package sqlstore

import (
	"fmt"
	"sync/atomic"

	"github.com/keelwright/keelwright"
)

// A restore can put the store's tables back under a running service, and break no connection. The rows that it leaves
// look like any that the store has had. But the server keeps something about them which a copy cannot carry, such as
// the transaction that wrote a row. The stores read that in round trips which they make anyway, and a change counts
// as a failover. That may be needless, and then costs one check of the store.

// A Stamp is the last value that one such query has given. The zero value has seen none.
type Stamp struct{ last atomic.Pointer[string] }

// ErrRewritten fails work that has found a new stamp. The next try waits until the store is found to lack nothing.
var ErrRewritten = fmt.Errorf("%w: the store's tables have been rewritten, as by a restore", keelwright.ErrConflict)

// NoteStamp takes the query's latest value, and reports whether it has changed. It is empty if there is no such row.
// The count rises first, so that no caller can find the new value known while it has not.
func (a *Anchor) NoteStamp(stamp *Stamp, value string) (changed bool) {
	for {
		last := stamp.last.Load()
		if last == nil && value == "" || last != nil && *last == value {
			return false
		}
		if last != nil {
			a.FailedOver()
		}
		if stamp.last.CompareAndSwap(last, new(value)) {
			return last != nil
		}
	}
}
