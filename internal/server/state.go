package server

import (
	"context"
	"errors"
	"time"

	"github.com/keelwright/keelwright/internal/transport/alarm"
)

// state is the current incarnation, or why there is none.
type state struct {
	incarnation *Incarnation
	links       links
	pipe        *pipeline
	ended       <-chan struct{}
	failure     error
}

// quickSync is the longest sync for which the link may go unpolled.
const quickSync = 500 * time.Microsecond

// syncLog is the group commit: whatever is appended during one sync goes out with the next.
//
// While syncs are quick and the link's work is light, as at a member that follows another's lead, it also polls the link between them.
// journal/an-acceptors-cost.md has the measurements.
func (st *state) syncLog(dirty <-chan struct{}) error {
	var usual time.Duration
	for polling := false; ; {
		for polling && len(dirty) == 0 && !st.hasEnded() {
			var wait time.Duration
			if wait, polling = st.links[0].Poll(); len(dirty) == 0 && wait > 0 {
				alarm.Hold(wait)
			}
		}
		select {
		case <-st.ended:
			return nil
		case <-dirty:
		}
		began, hold := st.pipe.now(), time.Duration(0)
		if polling {
			hold = quickSync
		}
		index, err := st.incarnation.Log.SyncHolding(hold)
		if err != nil {
			return err
		}
		usual += (min(st.pipe.now()-began, 2*quickSync) - usual) / 16
		if st.pipe.tellSynced(index); usual <= quickSync {
			_, polling = st.links[0].Poll()
		} else {
			polling = false
		}
	}
}

func (st *state) hasEnded() bool {
	select {
	case <-st.ended:
		return true
	default:
		return false
	}
}

func (st *state) every(interval time.Duration, f func() error) error {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-st.ended:
			return nil
		case <-ticker.C:
			if err := f(); err != nil {
				return err
			}
		}
	}
}

func (st *state) checkpoint() (err error) {
	for more := true; more; {
		if more, err = inTurn(context.Background(), st, func(now time.Duration, b *Incarnation) bool { return b.Acceptor.BeginCheckpoint(now) }); err != nil {
			return err
		}
	}
	keepFrom, err := inTurn(context.Background(), st, func(now time.Duration, b *Incarnation) uint64 { return b.Acceptor.Checkpoint(now) })
	if err != nil {
		return err
	}
	return st.incarnation.Trim(keepFrom)
}

// inTurn returns what f does when it has the incarnation to itself.
func inTurn[T any](ctx context.Context, st *state, f func(now time.Duration, b *Incarnation) T) (result T, err error) {
	if st.incarnation == nil {
		return result, st.failure
	}
	done := make(chan T, 1)
	st.links[0].Do(func(time.Duration) {
		st.pipe.exclusive(func(now time.Duration) { done <- f(now, st.incarnation) })
	})
	return await(ctx, st, done)
}

// await receives a result, unless the incarnation that owes it ends first.
func await[T any](ctx context.Context, st *state, done <-chan T) (result T, err error) {
	select {
	case result = <-done:
		return result, nil
	case <-st.ended:
		return result, errors.New("the acceptor is restarting")
	case <-ctx.Done():
		return result, ctx.Err()
	}
}
