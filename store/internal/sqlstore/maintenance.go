package sqlstore

import (
	"context"
	"errors"
	"time"
)

// ErrMaintenance says that a statement such as VACUUM FULL has one of the store's tables, or is waiting for it.
var ErrMaintenance = errors.New("maintenance has locked one of the store's tables")

// inspectionPatience is how long a call waits for the store's tables before it suspects maintenance.
const inspectionPatience = time.Second

// Yielding runs a part of a review, and gives it up once probe returns [ErrMaintenance]. That may be waiting for a
// part which only the next review can find. To probe beforehand is not enough, since it can begin between two statements.
func Yielding(ctx context.Context, probe, review func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer whileSlow(func() {
		if err := probe(ctx); errors.Is(err, ErrMaintenance) {
			cancel(err)
		}
	})()
	err := review(ctx)
	if why := context.Cause(ctx); err != nil && errors.Is(why, ErrMaintenance) {
		return why
	}
	return err
}

// whileSlow calls try after each inspectionPatience, until it is stopped. That does not wait for a call in progress.
func whileSlow(try func()) (stop func()) {
	stopped := make(chan struct{})
	timer := time.AfterFunc(inspectionPatience, func() {
		for {
			try()
			select {
			case <-stopped:
				return
			case <-time.After(inspectionPatience):
			}
		}
	})
	return func() {
		timer.Stop()
		close(stopped)
	}
}
