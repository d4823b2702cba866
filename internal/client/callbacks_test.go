package client

import (
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/protocol"
	machine "github.com/keelwright/keelwright/internal/protocol/client"
)

// committed returns a callback whose try has just been told of its commit.
func committed(t *testing.T, c *Client, done func()) *callback {
	x := c.conn.newCall()
	x.result = machine.Result{Outcome: protocol.Committed}
	x.done <- struct{}{}
	return &callback{
		client: c, ctx: t.Context(), done: func(api.ID, error) { done() },
		plan: plan{plain: true, watch: c.newStopwatch(""), sent: sentTry{call: x}},
	}
}

func TestACallbackThatDoesNotReturnHoldsUpItsBatchOnlyForAMoment(t *testing.T) {
	for name, first := range map[string]func(chan struct{}){
		"it blocks":             func(end chan struct{}) { <-end },
		"it ends its goroutine": func(chan struct{}) { runtime.Goexit() },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, end := &Client{conn: Conn{origin: time.Now()}}, make(chan struct{})
				defer close(end)
				var called atomic.Int32
				q := &c.conn.callbacks
				q.enqueue(committed(t, c, func() { first(end) }), true)
				for range 3 {
					q.enqueue(committed(t, c, func() { called.Add(1); <-end }), true)
				}
				due := q.tick(time.Second)
				q.start()
				if synctest.Wait(); due != time.Second+callbackPatience || called.Load() != 0 {
					t.Fatalf("%d were called beside the first, and the rest are due at %v", called.Load(), due)
				}
				due = q.tick(due)
				if synctest.Wait(); due != protocol.Never || called.Load() != 3 {
					t.Errorf("%d of 3 were called, and the next tick is at %v", called.Load(), due)
				}
			})
		})
	}
}
