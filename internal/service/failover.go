package service

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/steps"
)

// failovers follows a store's count of them; see [participant.Participant.FailedOver].
type failovers struct {
	count   atomic.Pointer[func() uint64] // nil unless the store keeps one
	counted atomic.Bool                   // and it misses none
	told    uint64                        // to the protocol, in the runner's turns
	checked atomic.Uint64                 // the count at which the store was last found to lack nothing
	cleared atomic.Uint64                 // likewise for commits alone, which do not wait for a key that is in doubt

	mayBegin atomic.Bool                        // as the protocol last said
	awaits   atomic.Pointer[api.UncheckedError] // likewise, or nil
}

// ownsData reports whether the store has called [OwnData], and no wrapper has withdrawn that.
func (f *failovers) ownsData() bool { return f.counted.Load() && f.count.Load() == nil }

type failoversKey struct{}

// CountFailovers is described at the root package's.
func CountFailovers(ctx context.Context, count func() uint64) {
	CountSomeFailovers(ctx, count)
	if f, ok := ctx.Value(failoversKey{}).(*failovers); ok {
		f.counted.Store(true)
	}
}

// OwnData is [CountFailovers] for a store whose data nothing can change while it is open. A wrapper's count withdraws that.
func OwnData(ctx context.Context) {
	if f, ok := ctx.Value(failoversKey{}).(*failovers); ok {
		f.counted.Store(true)
	}
}

// CountSomeFailovers is [CountFailovers] for a store that may also go back without knowing it.
func CountSomeFailovers(ctx context.Context, count func() uint64) {
	if f, ok := ctx.Value(failoversKey{}).(*failovers); ok {
		if earlier := f.count.Load(); earlier != nil { // a wrapper and the store inside it may each have one
			f.count.Store(new(func() uint64 { return (*earlier)() + count() }))
		} else {
			f.count.Store(&count)
		}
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

var errRechecking = fmt.Errorf("%w: the service's store has yet to show that it has every key", api.ErrConflict)

var errUncounted = errors.New("the service's store does not say when its database fails over, so it could lose a key unnoticed, and takes none. " +
	"Nothing was applied. Have its Identity call CountFailovers")

// unchecked is no store's count.
const unchecked = math.MaxUint64

// noteChecked ends a turn.
func (p *Participant) noteChecked() {
	f := &p.failovers
	may := p.machine.MayBegin()
	if may && !f.mayBegin.Load() {
		p.beginMending()
	}
	if !f.mayBegin.Swap(may) && may && p.verdicts != nil {
		p.verdicts.LacksNothing(p.host.Services)
	}
	if p.machine.MayDeny() {
		f.cleared.Store(f.told)
	} else {
		f.cleared.Store(unchecked)
	}
	p.retention.Store(int64(p.host.machine.Retention))
	p.host.storeSilent.Store(p.machine.StoreIsSilent())
	if what := p.machine.Awaits(); what == "" {
		f.awaits.Store(nil)
	} else if was := f.awaits.Swap(new(api.UncheckedError(what))); was == nil || was.Error() != what {
		p.warnings.warn(p.logger, "the service refuses work, because "+what)
	}
	if p.machine.HasEveryKey() {
		f.checked.Store(f.told)
	} else {
		f.checked.Store(unchecked)
	}
}

// vouch follows a read that has found nothing in the store, and fails if that may only show what a failover has lost.
func (f *failovers) vouch() error {
	if !f.counted.Load() {
		return errUncounted
	}
	return f.vouchAt(f.checked.Load())
}

// vouchForDenial follows a read that has found no trace of a key that another store owns. The client may let the key commit on
// that word. Unlike vouch it accepts a store that counts no failovers, since such a store may take part in keyed work.
func (f *failovers) vouchForDenial() error {
	if f.counted.Load() {
		return f.vouch()
	}
	return f.vouchAt(f.cleared.Load())
}

// vouchAt follows a read, and fails unless the store is still the one that passed a check at the given count.
func (f *failovers) vouchAt(passed uint64) error {
	if f.now() == passed {
		return nil
	}
	if err := f.awaits.Load(); err != nil {
		return *err
	}
	return errRechecking
}

// awaitCheck comes before any work is opened, since a handler's refusals and reads are answers too.
func (f *failovers) awaitCheck(ctx context.Context) error {
	for waited := time.Duration(0); !f.mayBegin.Load(); waited += checkPollInterval {
		if err := f.awaits.Load(); err != nil {
			return *err
		}
		if waited >= steps.Lease || ctx.Err() != nil {
			return api.UncheckedError("the acceptors have yet to check its store")
		}
		time.Sleep(checkPollInterval)
	}
	return nil
}
