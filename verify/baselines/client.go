package baselines

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/pki"
)

// The tries and their causes are those of [keelwright.Client.Commit], but there is no retry budget,
// and the wait between them doubles.
const (
	maxTries     = 8
	firstBackOff = 500 * time.Microsecond
)

// A Client commits transactions and looks them up, with the errors of [keelwright.Client].
type Client struct {
	trace    keelwright.Trace
	home     int // the coordinator that it uses while that lives, so that its batches are full
	loop     loop
	stop     context.CancelFunc
	welcomed signal

	// Only the loop's turns change these. mu lets an id be minted without waiting for one.
	mu sync.Mutex
	contacts
	calls map[keelwright.ID][]*call
}

// A call is a submit or a lookup that awaits its answer.
type call struct {
	doubt
	answer chan message
}

// Dial returns once a coordinator can serve. home is the number of the one to prefer.
func Dial(ctx context.Context, profile *config.Profile, network Network, home int, trace keelwright.Trace) (_ *Client, err error) {
	c := &Client{
		trace: trace, home: home, welcomed: newSignal(),
		contacts: make(contacts, len(profile.Acceptors)), calls: map[keelwright.ID][]*call{},
	}
	if c.loop, err = network(ctx, profile, c); err != nil {
		return nil, err
	}
	if !c.welcomed.wait(ctx) {
		return nil, errors.Join(ctx.Err(), c.loop.close())
	}
	ctx, c.stop = context.WithCancel(context.Background())
	go tickUntil(ctx, c.loop, c.tick)
	return c, nil
}

// Close ends the sessions. Calls that are under way end with their contexts.
func (c *Client) Close() error {
	c.stop()
	return c.loop.close()
}

// Commit runs a transaction, and runs it again under new ids after a passing failure. It needs the
// trace's Submit and Told.
func (c *Client) Commit(ctx context.Context, ops ...keelwright.Op) (keelwright.ID, error) {
	for try := uint8(0); ; try++ {
		id, coordinator := c.mint()
		if coordinator == nil {
			return id, &keelwright.RefusedError{Cause: keelwright.CauseNoQuorum}
		}
		c.trace.Submit(ctx, id, ops)
		answer, err := c.await(ctx, id, func(d *doubt) {
			d.since = time.Now()
			coordinator.send(message{kind: submit, id: id, retries: try, ops: ops})
		})
		passing := false
		if answer.kind == refusal {
			err, passing = &keelwright.RefusedError{Cause: answer.cause}, answer.cause == keelwright.CauseStale
		} else if answer.outcome == keelwright.Aborted {
			err, passing = &keelwright.AbortedError{ID: id, Cause: answer.cause}, worthRetrying(answer.cause)
		}
		c.trace.Told(ctx, id, err)
		if !passing || try+1 == maxTries {
			return id, err
		}
		select {
		case <-ctx.Done():
			return id, err
		case <-time.After(rand.N(firstBackOff << try)):
		}
	}
}

func worthRetrying(aborted keelwright.Cause) bool {
	switch aborted {
	case keelwright.CauseConflict, keelwright.CauseAbandoned, keelwright.CauseStale, keelwright.CauseUnreachable:
		return true
	}
	return false
}

// Lookup returns an outcome. It aborts a transaction that no coordinator has heard of.
func (c *Client) Lookup(ctx context.Context, id keelwright.ID) (keelwright.Outcome, error) {
	answer, err := c.await(ctx, id, func(d *doubt) { c.pursue(time.Now(), d, keelwright.Part{Tx: id}) })
	if answer.kind == refusal {
		return keelwright.Aborted, nil
	}
	return answer.outcome, err
}

// mint returns a new id and the coordinator that will run it, if there is any. One that is merely
// slow to be heard is better than none.
func (c *Client) mint() (id keelwright.ID, coordinator peer) {
	c.mu.Lock()
	defer c.mu.Unlock()
	to := c.firstAlive(time.Now(), c.home)
	if to == nil {
		to = c.lastHeard()
	}
	if to == nil {
		return id, nil
	}
	id = to.hello
	binary.BigEndian.PutUint64(id[12:], rand.Uint64())
	binary.BigEndian.PutUint64(id[20:], rand.Uint64())
	return id, to.peer
}

// await runs begin in a turn, and waits for an answer about the id.
func (c *Client) await(ctx context.Context, id keelwright.ID, begin func(*doubt)) (message, error) {
	waiting := &call{answer: make(chan message, 1)}
	c.loop.do(func() {
		c.calls[id] = append(c.calls[id], waiting)
		begin(&waiting.doubt)
	})
	select {
	case m := <-waiting.answer:
		return m, nil
	case <-ctx.Done():
		c.loop.do(func() {
			if c.calls[id] = slices.DeleteFunc(c.calls[id], func(x *call) bool { return x == waiting }); len(c.calls[id]) == 0 {
				delete(c.calls, id)
			}
		})
		return message{}, &keelwright.UnknownError{ID: id, Err: ctx.Err()}
	}
}

func (c *Client) connected(p peer, who pki.Identity) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.contacts.connected(p, who)
}

func (c *Client) disconnected(p peer) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.contacts.disconnected(p)
}

func (c *Client) receive(from peer, m message) {
	if m.kind == hello {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.greeted(from, m)
		c.welcomed.raise()
		return
	}
	for _, waiting := range c.calls[m.id] {
		waiting.answer <- m
	}
	delete(c.calls, m.id)
}

func (c *Client) tick(now time.Time) {
	for id, waiting := range c.calls {
		c.pursue(now, &waiting[0].doubt, keelwright.Part{Tx: id})
	}
}
