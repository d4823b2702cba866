package stream

import (
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/service"
)

// An agent outlives its applications, and several may share it. So each connection is ready or draining by itself, and
// the agent's replica stands back for the others while none of its connections can take work.

var (
	errNoApplication = errors.New("its agent is up, but no application has connected to that")
	errStopping      = errors.New("the agent is stopping")
)

// applications are the connections that lend a pool or serve payloads.
type applications struct {
	mu  sync.Mutex
	why map[*connection]error // it takes no work, or nil
}

// SetService comes before Serve, and at once after the service's start.
func (s *Server) SetService(served *keelwright.Service) {
	s.Service = served
	s.changeApplications(func(map[*connection]error) {})
}

// changeApplications tells the service what follows from a change.
func (s *Server) changeApplications(change func(map[*connection]error)) {
	a := &s.applications
	a.mu.Lock()
	defer a.mu.Unlock()
	if change(a.why); s.Service == nil {
		return
	}
	absence := errNoApplication
	for _, why := range a.why {
		if absence = why; why == nil {
			break
		}
	}
	if s.stopping.Load() {
		absence = service.ErrDraining
	}
	(*service.Service)(s.Service).StandBack(absence)
}

// noteApplication follows whatever may change whether the connection can take work.
func (c *connection) noteApplication(takesPart bool) {
	c.changeApplications(func(all map[*connection]error) {
		switch unusable := c.poolError.Load(); {
		case !takesPart || c.ctx.Err() != nil:
			delete(all, c)
		case c.draining.Load():
			all[c] = service.ErrDraining
		case unusable != nil && !c.poolWorks.Load():
			all[c] = *unusable
		default:
			all[c] = nil
		}
	})
}

func (c *connection) takesPart() bool { return c.lender.Load() != nil || c.handlers.hasAny(c) }

// ready answers a readiness probe.
func (c *connection) ready(r *Request) *Error {
	c.spawn(func() {
		m := new(Message)
		if err := c.whyNotReady(); err != nil {
			m.NotReady = err.Error()
		}
		c.reply(r, m)
	})
	return nil
}

func (c *connection) whyNotReady() error {
	switch {
	case c.draining.Load():
		return service.ErrDraining
	case c.stopping.Load():
		return errStopping
	case c.Service == nil:
		return nil
	}
	if err := c.Service.Ready(); err != nil {
		return err
	}
	return c.tryPool()
}

// tryPool begins work on one of the application's connections, unless the last attempt at that succeeded. So a pool of the
// wrong database, or of a role without its grants, is found before a transaction needs it.
func (c *connection) tryPool() error {
	c.tryingPool.Lock()
	defer c.tryingPool.Unlock()
	if c.poolWorks.Load() || c.lender.Load() == nil || c.store == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(c.asCaller(c.ctx), keelwright.Lease)
	defer cancel()
	info := keelwright.WorkInfo{Joined: true}
	rand.Read(info.Name[:])
	w, err := c.store.begin(ctx, c.Service.Services()[0], info)
	if err != nil {
		c.poolError.Store(&err)
		c.noteApplication(true)
		return err
	}
	w.Discard()
	return nil
}

// notePoolWorks follows the beginning of any work on a loan.
func (c *connection) notePoolWorks() {
	if !c.poolWorks.Swap(true) {
		c.noteApplication(true)
	}
}

// notePoolFailed has the next probe try the pool again, since that may have become read-only or lost its grants. Lack of room
// and a lost race say nothing of it.
func (c *connection) notePoolFailed(ctx context.Context, err error) {
	isRoutine := errors.Is(err, keelwright.ErrNoRoom) || errors.Is(err, keelwright.ErrConflict) || errors.Is(err, keelwright.ErrElsewhere)
	if !isRoutine && ctx.Err() == nil && c.poolWorks.Swap(false) {
		c.poolError.Store(nil)
	}
}

// drain answers once the work that the connection has now is prepared or given up.
func (c *connection) drain(r *Request) *Error {
	c.draining.Store(true)
	c.noteApplication(c.takesPart())
	c.spawn(func() {
		for last := c.lastWork.Load(); c.hasWorkUpTo(last) && c.ctx.Err() == nil; { // the lease bounds this
			time.Sleep(drainPoll)
		}
		c.reply(r, &Message{})
	})
	return nil
}

// noteWork counts work that the connection holds, until the function that it returns is first called.
func (c *connection) noteWork() (ended func()) {
	n := c.lastWork.Add(1)
	c.works.Store(n, nil)
	c.busy.Add(1)
	return func() {
		if _, held := c.works.LoadAndDelete(n); held {
			c.busy.Add(-1)
		}
	}
}

func (c *connection) hasWorkUpTo(last uint64) bool {
	for n := range c.works.Range {
		if n.(uint64) <= last {
			return true
		}
	}
	return false
}
