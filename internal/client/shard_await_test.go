package client

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/internal/steps"
)

// The first shard has said that it has no part, and then falls silent for ten seconds.
func TestAwaitWaitsForAStalledShardForAsLongAsItsContextAllows(t *testing.T) {
	wants := map[time.Duration]error{30 * time.Second: nil, 5 * time.Second: context.DeadlineExceeded}
	for patience, want := range wants {
		synctest.Test(t, func(t *testing.T) {
			c, began := new(Client), time.Now()
			c.conn.Routes.Request = func(context.Context, steps.Outgoing) (steps.Reply, error) {
				if time.Since(began) < 10*time.Second {
					return steps.Reply{Failure: &protocol.Why{Cause: protocol.Unreachable}}, nil
				}
				return steps.Reply{Found: true, Value: new(shard.Table).Encode()}, nil
			}
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			if _, err := c.laterShardWithPart(ctx, api.ID{}, "billing"); !errors.Is(err, want) {
				t.Errorf("after %v of %v: got %v, want %v", time.Since(began), patience, err, want)
			}
		})
	}
}
