package demo

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/keelwright/keelwright"
)

const (
	bookingsPerSecond = 500
	maxInFlight       = 4 * bookingsPerSecond
	waitLimit         = 10 * time.Second // twice the 5 s within which locks must be released
)

// A desk is the demo's client. It books freight, and remembers what it was told so that the
// services' books can be checked against that.
type desk struct {
	client *keelwright.Client

	mu        sync.Mutex
	committed map[keelwright.ID]int64 // containers
	total     tally
	recent    tally
	failure   error // the first answer that was not an outcome or a refusal
}

type tally struct {
	committed, aborted, refused int
	longestWait                 time.Duration
}

func (t *tally) add(err error, wait time.Duration) {
	switch {
	case err == nil:
		t.committed++
	case errors.Is(err, keelwright.ErrAborted):
		t.aborted++
	case errors.Is(err, keelwright.ErrRefused):
		t.refused++
	}
	t.longestWait = max(t.longestWait, wait)
}

// A receipt is the answer to one booking.
type receipt struct {
	id   keelwright.ID
	err  error
	wait time.Duration
	at   time.Time
}

// book submits a booking once, with no retry that could hide an abort or a refusal.
// If began is not nil, it is given the id before the booking is sent.
func (d *desk) book(ctx context.Context, b booking, began func(keelwright.ID)) receipt {
	ctx, cancel := context.WithTimeout(ctx, waitLimit)
	defer cancel()
	var r receipt
	start := time.Now()
	tx, err := d.client.Begin(ctx, b.ops()...)
	if err == nil {
		r.id = tx.ID()
		if began != nil {
			began(r.id)
		}
		err = d.client.Submit(ctx, tx)
	}
	r.err, r.wait, r.at = err, time.Since(start), time.Now()

	d.mu.Lock()
	defer d.mu.Unlock()
	d.total.add(err, r.wait)
	if b.Clearance == "" { // those are reported one by one
		d.recent.add(err, r.wait)
	}
	if err == nil {
		d.committed[r.id] = b.Containers
	} else if d.failure == nil && !errors.Is(err, keelwright.ErrAborted) && !errors.Is(err, keelwright.ErrRefused) {
		d.failure = err
	}
	return r
}

// open starts bookings at a steady rate, whether or not earlier ones have been answered.
// The function that it returns stops them, and waits for the last answer.
func (d *desk) open(ctx context.Context) (closeDesk func()) {
	arrivals, stop := context.WithCancel(ctx)
	inFlight := make(chan struct{}, maxInFlight)
	var wg sync.WaitGroup
	wg.Go(func() {
		for next := time.Now(); sleep(arrivals, time.Until(next)) == nil; next = next.Add(time.Second / bookingsPerSecond) {
			inFlight <- struct{}{}
			wg.Go(func() {
				d.book(ctx, booking{Containers: 1 + rand.Int64N(8)}, nil)
				<-inFlight
			})
		}
	})
	return func() {
		stop()
		wg.Wait()
	}
}

// takeRecent returns the tally since it was last called.
func (d *desk) takeRecent() tally {
	d.mu.Lock()
	defer d.mu.Unlock()
	recent := d.recent
	d.recent = tally{}
	return recent
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err()
}
