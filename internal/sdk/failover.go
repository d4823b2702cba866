package sdk

import (
	"context"
	"fmt"
	"sync/atomic"
)

// failovers follows a store's count of them; see [participant.Participant.FailedOver].
type failovers struct {
	count   atomic.Pointer[func() uint64] // nil unless the store keeps one
	told    uint64                        // to the protocol, in the runner's turns
	checked atomic.Uint64                 // the count at which the store was last found to lack nothing
}

type failoversKey struct{}

// CountFailovers is described at the root package's.
func CountFailovers(ctx context.Context, count func() uint64) {
	if f, ok := ctx.Value(failoversKey{}).(*failovers); ok {
		f.count.Store(&count)
	}
}

func (f *failovers) now() uint64 {
	if count := f.count.Load(); count != nil {
		return (*count)()
	}
	return 0
}

// noteFailovers comes between the collecting of the store's results and their use.
func (p *Participant) noteFailovers() {
	if f, n := &p.failovers, p.failovers.now(); n != f.told {
		f.told = n
		p.logger.Info("the store's database has restarted or failed over, so it takes no work until it is found to lack nothing")
		p.machine.FailedOver()
	}
}

var errRechecking = fmt.Errorf("%w: the service's database has failed over, and has yet to show that it has every key", ErrConflict)

// vouch follows a read that has found nothing in the store, and fails if that may only show what a failover has lost.
func (f *failovers) vouch() error {
	if f.now() != f.checked.Load() {
		return errRechecking
	}
	return nil
}
