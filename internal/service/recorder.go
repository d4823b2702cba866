// Safety: a mistake in this file can give a wrong answer.

package service

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"
)

// slowRecord is how long a write waits before the log says why.
const slowRecord = 5 * time.Second

// A Recorded store is given a recorder before its participant's start returns.
type Recorded interface {
	ServedBy(services []string, by *Recorder)
}

// A Recorder puts a store's writes outside any transaction on the acceptors' record; see participant/outside.go.
type Recorder struct {
	p       *Participant
	waiting []outsideWrite // in order; touched only in the runner's turns
}

type outsideWrite struct {
	number   uint64
	recorded chan struct{}
}

// Record returns nil once no store can be served that lacks what this one has written so far. If the participant
// has stopped, there is no record to keep. If it stops meanwhile, Record returns why.
func (r *Recorder) Record(ctx context.Context) error {
	if ctx.Value(failoversKey{}) != nil { // in the store's first Identity, for which every mark waits
		return nil
	}
	p, recorded := r.p, make(chan struct{})
	var taken atomic.Bool
	p.runner.Do(func(time.Duration) {
		if p.ctx.Err() == nil {
			r.waiting = append(r.waiting, outsideWrite{p.machine.WroteOutside(), recorded})
			taken.Store(true)
		}
	})
	defer time.AfterFunc(slowRecord, func() {
		p.warnings.warn(p.logger, "an update waits until a majority of the acceptors have checked the store and heard of it")
	}).Stop()
	var err error
	select {
	case <-recorded:
	case <-ctx.Done():
		err = context.Cause(ctx)
	case <-p.ctx.Done():
		if taken.Load() || p.refused.Load() {
			err = fmt.Errorf("the service has stopped: %w", context.Cause(p.ctx))
		}
	}
	select {
	case <-recorded: // in the very turn of the stop
		return nil
	default:
		return err
	}
}

// Refusal comes before a write. It is nil until the store has been refused.
func (r *Recorder) Refusal() error { return r.p.refusal() }

// AwaitVerdict comes before a read or a write outside any transaction. While the participant runs, it fails unless the
// acceptors have admitted the store. Afterwards the store is only a file, which an operator may want to compare.
func (r *Recorder) AwaitVerdict(ctx context.Context) error {
	if r.p.ctx.Err() != nil || ctx.Value(failoversKey{}) != nil { // the verdict waits for the store's first Identity
		return nil
	}
	return r.p.awaitVerdict(ctx)
}

// answer ends a turn.
func (r *Recorder) answer() {
	for len(r.waiting) > 0 && r.waiting[0].number <= r.p.machine.OnRecord() {
		close(r.waiting[0].recorded)
		r.waiting = r.waiting[1:]
	}
}
