// Safety: a mistake in this file can give a wrong answer.

package sqlstore

import (
	"context"
	"database/sql/driver"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// LeaseTerm is how long a finding of a [Lease] is good for.
const LeaseTerm = 100 * time.Millisecond

// ErrNotPrimary has package sql drop the connection, and send the statement on another if it may.
var ErrNotPrimary = fmt.Errorf("the connection does not lead to the store's primary, "+
	"as after a switchover: use a new one: %w", driver.ErrBadConn)

// A Lease says which server may be used. A switchover leaves the old primary up and read-only, and breaks no connection. Whoever
// went on reading there would miss writes that any replica has confirmed on the new primary. So each use of a server needs it to
// have been found writable within the last [LeaseTerm]. In turn a store does nothing on a server until it has known it for that
// long; see [Anchor.AwaitLeases]. The old primary is made read-only before another is promoted, so every lease on it has run out
// before the first write on the new one is confirmed.
type Lease struct {
	// Find names the server that is the store's writable primary, or says why there is none. Calls do not overlap.
	Find func() (server string, _ error)

	last atomic.Pointer[verdict]

	mu    sync.Mutex
	begun uint64        // calls of Find
	ended chan struct{} // closed by the call of Find that is running; nil if none is
}

// A verdict was true at some time after asked.
type verdict struct {
	number uint64
	asked  time.Time
	server string
	err    error
}

// Last returns the server that was last found, however long ago, or "" if none was.
func (l *Lease) Last() string {
	if last := l.last.Load(); last != nil {
		return last.server
	}
	return ""
}

// Primary returns the server that has the lease, or that is found to be the primary now.
func (l *Lease) Primary(ctx context.Context) (string, error) {
	if last := l.last.Load(); last != nil && last.err == nil && time.Since(last.asked) < LeaseTerm {
		return last.server, nil
	}
	return l.renew(ctx)
}

// Check fails unless a server has the lease, or is found to be the primary now.
func (l *Lease) Check(ctx context.Context, server string) error {
	if last := l.last.Load(); last != nil && last.err == nil && last.server == server && time.Since(last.asked) < LeaseTerm {
		return nil
	}
	found, err := l.renew(ctx)
	if err == nil && found != server {
		return ErrNotPrimary
	}
	return err
}

// Refresh begins a finding, unless there has been one since a [Watch] last pinged.
func (l *Lease) Refresh() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if last := l.last.Load(); last == nil || time.Since(last.asked) > pingInterval {
		l.begin()
	}
}

// renew returns a finding that began after it was called. Callers share one, which goes on if they give up.
func (l *Lease) renew(ctx context.Context) (string, error) {
	l.mu.Lock()
	next := l.begun + 1
	for l.last.Load() == nil || l.last.Load().number < next {
		l.begin()
		ended := l.ended
		l.mu.Unlock()
		select {
		case <-ended:
		case <-ctx.Done():
			return "", ctx.Err()
		}
		l.mu.Lock()
	}
	l.mu.Unlock()
	last := l.last.Load()
	return last.server, last.err
}

func (l *Lease) begin() {
	if l.ended == nil {
		l.ended = make(chan struct{})
		l.begun++
		go l.find(l.begun)
	}
}

func (l *Lease) find(number uint64) {
	found := verdict{number: number, asked: time.Now()}
	if found.server, found.err = l.Find(); found.err != nil {
		found.server = ""
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.last.Store(&found)
	close(l.ended)
	l.ended = nil
}
