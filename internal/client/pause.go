package client

import (
	"context"
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/flow"
)

// Work for a service that an operator has paused waits in its caller's goroutine, where it holds no lock, and no
// place that other work could use. So a try that meets a pause fails, and is made again without being counted.

// outwaitPause reports whether a try, which began at the given time, has applied nothing and met a pause, and the pause is over.
func (c *Client) outwaitPause(ctx context.Context, began time.Time, ops []protocol.Op, err error) bool {
	var blamed string
	switch err := err.(type) {
	case *api.RefusedError:
		blamed = err.Service
	case *api.AbortedError:
		if blamed = err.Service; err.Cause == api.CauseDeclined {
			return false
		}
	default:
		return false
	}
	return c.conn.OutwaitPause(ctx, began, blamed) ||
		slices.ContainsFunc(ops, func(op protocol.Op) bool { return c.conn.OutwaitPause(ctx, began, op.Service) })
}

// refuseIfPaused ends a try before it has an id, which a trace or an agent's library would be told of.
func (c *Client) refuseIfPaused(ops []protocol.Op) error {
	for _, op := range ops {
		if c.conn.Paused(op.Service) {
			return &api.RefusedError{Cause: api.CauseBusy, Service: op.Service, RetryAfter: flow.RetryAfterPause}
		}
	}
	return nil
}
