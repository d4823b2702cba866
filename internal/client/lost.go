// Safety: a mistake in this file can give a wrong answer.

package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/internal/steps"
)

// A program makes a lost change again, so "lost" needs proof that no store of the service has any of it. Every other
// refusal to confirm a part is "cannot tell".

// lossCheckLimit bounds the wait for a shard that had no part in the transaction, and is down.
const lossCheckLimit = 5 * time.Second

// classify says what it means that some services have not confirmed a commit. A wait that was cut short means
// nothing.
func (c *Client) classify(ctx context.Context, id api.ID, names []string, why error) error {
	if errors.Is(why, api.ErrClosed) || ctx.Err() != nil && errors.Is(why, ctx.Err()) {
		return why
	}
	ctx, cancel := context.WithTimeout(ctx, lossCheckLimit)
	defer cancel()
	if slices.ContainsFunc(names, func(name string) bool { return !c.hasLost(ctx, id, shard.Service(name)) }) {
		return fmt.Errorf("%w: %w", api.ErrCannotTell, why)
	}
	return fmt.Errorf("%w. %s: it has lost it, as in a restore from a backup, or it had none in this transaction. "+
		"Make the change again in that service alone, by Repair once `keelwright lost` has listed it, so that it is applied only once", api.ErrLost, steps.NoRecord)
}

// hasLost reports whether every store of a service would have a receipt for its part and has none, and no move can have
// taken the changes from a shard that has forgotten them.
func (c *Client) hasLost(ctx context.Context, id api.ID, service string) bool {
	var survey shard.Survey
	for shards := 1; len(survey) < shards; {
		name := shard.Name(service, len(survey))
		got := c.conn.Ask(ctx, id, []Question{{Service: name, Kind: steps.Await}}, nil)
		if !steps.LacksReceipt(got.Failure) {
			return false
		} else if name == service && len(got.Sharded) == 0 {
			return true
		}
		table, err := c.conn.Routes.ReadTable(ctx, name)
		if err != nil {
			return false
		}
		survey, shards = append(survey, table), max(shards, table.Shards())
	}
	return survey.RemembersEveryMove()
}
